# What the fleet remembers

## Problem

`memtide audit` read the ledgers of the entry server's live members. Gossip removes a member about 9 s after it falls silent,
so the audit then said "exact" without it: after a crash, on each half of a split, and on a restarted server that was alone.
With only UDP blocked, leases lived on over TCP while the lender left the member list, and the borrower's pages looked
double-counted.

## Decisions

Only the chosen designs were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Whom to ask | Every record, also dead and stopped ones. An answer from a dead server is what shows a split. | Crawling each server's member list costs 1,000 lists of 1,000 records. Each status has two counts instead, and a count above the entry's marks the view as incomplete. |
| How newcomers learn of dead servers | One more digest in each probe, over all records that are not alive | Adding them to the 32 bucket digests would never agree with a server of 0.1.0. A second set of 32 would take 128 bytes from the offers in each probe. |
| Forgetting | A flag on the state "left", at the same version | Deleting the record: any replica would bring it back. A new state: 0.1.0 rejects a message with an unknown one. |
| A server that returns at another address | A live member with the same name forgets the old record | Hiding the old record only while the new one is alive: it would come back as dead whenever the new one stopped. |
| Members after a restart | Saved in the state file, and restored as dead at version 0, which any real record supersedes | Restoring them at their saved version would report 399 live servers as down, and each would have to refute it. |
| Whether a seed is reachable | A probe carries the seed's hash and the reply echoes it, which maps the seed to a member | Comparing addresses fails for aliases. "The server has any member" misses an island of two. |

The server does not refuse to forget a live member, since that member refutes it within a round. So an operator need not wait
for the failure detector. The command refuses only if the server's admin interface answers.

## Reservations

A shortfall cannot be known from one status: idle memory is an estimate that lags, and is 0 just after a start. The command
therefore has two tests. Floors, drains, zones and `max_remote` give a certain upper bound, which fails at once. Below it, the
command polls until the memory is held or idle, and fails after 10 s without progress. The reservation stays in force after a
shortfall, because part of a sale's memory is better than none and it takes only idle pages.
