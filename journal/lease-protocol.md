# The lease protocol

## Problem

A lender and a borrower must agree on which pages are leased, over a network that loses, repeats and reorders messages,
while either may pause or crash. Both sides' records must satisfy promise 2 at every instant, and agree within 10 s of
healing. The cache vacates pages by count, asynchronously, and chooses the pages itself.

## Decisions

Only the chosen designs were built. The alternatives were rejected by reasoning and have no numbers.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Reliability | An ordered, retransmitted log from the lender; unreliable heartbeats with a digest from the borrower | A log in each direction doubles the state, and reconciliation is needed anyway. With one log it is the ordinary path for a lost return, so it is exercised: 66,430 times in 20,000 runs. |
| Epochs | One counter for the server; a transfer's pages share its value | A counter for each page breaks extents apart, and must outlive a shrunk pool |
| Digest during changes | The lender subtracts the deltas of unacknowledged changes | Comparing only when all is acknowledged could starve under continuous trading |
| Notice | "Keep at most K pages by this time" | "Return N pages" counts returns twice when they cross the notice |
| Pages in transit | An escrow owner in the ledger | Passing a preempted page through a tenant's cache, which would vacate the same quarantined page again |
| Shrinking | Gaps in the page indexes | Renumbering needs an indirection in the page server |

## Failures and wrong guesses

**Delayed messages of dead servers.** I assumed that healing plus the lender's 6 s bounds recovery. The simulator delays
messages by up to 9 s, also past the healing, and found two ways to exceed 10 s:

1. Seed 2805 (1 of 6,000 runs): the first request of a server that had restarted arrived 7 s after healing. The lender
   granted 18 pages to nobody for 6 s. Now it refuses a request if gossip says that the incarnation is down or replaced.
   Letting the new incarnation close the old session was rejected: it is unsafe if two processes share an address.
2. Seed 2544 (1 of the next 20,000 runs): a delayed heartbeat of a crashed borrower renewed its lease from the time of
   arrival. Now the lender bounds the send time by the interval since the previous heartbeat on the borrower's clock,
   plus 20%. That needs no assumption beyond the one on clock rates.

The simulator's limits were not changed. The longest recovery in 20,000 runs fell from 10.0 s to 6.8 s with the second
fix. The seeds reproduce only at the commits before the fixes.

**The first recalled page waited for the last.** Effects run after a step, and recalling 41,000 pages from 200 sessions
in one step took 8.3 to 11 ms, against a target of 10 ms for the first page. A drain without notice now recalls 1,024
pages in a step, and an operator's recall starts with a step of 256.

**A drain took half of its notice.** The borrower vacated a noticed page only when it gained a replacement or at half of
the notice. With empty pages it asks for no replacement, so a drain with the default notice took 30 s. It now vacates
1/16 after 2 s without a gain, and doubles the share every 500 ms. A small first share lets a tenant at `max_remote`
borrow again without losing the rest.

**Scans in each step.** Each step scanned all sessions twice, for due renewals and for the next deadline. That was about
30% of the control thread's samples with 200 borrowers. A list of changed sessions and a lower bound on the deadline took
the thread from 3.1-3.6% to 2.3-2.6% of a core, on an overloaded machine. What remains is one wakeup, one read, one write
and two MACs for each heartbeat: the tracker's own functions are 15% of the samples, and the kernel 40%.

- Keeping an OpenSSL MAC context for each thread gained nothing measurable (2.3-2.7%), and was reverted.
- Four heartbeats in a term instead of five would save a fifth, but shortens the partition that a lease survives. Not done.

**Wakeups.** A heartbeat still cost 130 to 220 us, with a flat profile: half in the kernel, 14% in OpenSSL and 19% in the
server's own code. No function was slow. Each heartbeat woke an idle core and ran on cold caches. A renewal now states the
lender's clock modulo 100 ms, and the borrower rounds its next periodic heartbeat to that grid, so about 20 arrive together.

| `tracker.control_cost`, three windows of 5 s, load average about 20 | Control thread |
| --- | --- |
| Before | 4.4 to 4.5% of a core |
| With slots | 1.4 to 1.6% |

Sleeping for some milliseconds before each poll would batch them too, but would delay requests and memory pressure events.
Not built. Terms below 2.5 s have no slots, since the rounding would be a large share of their heartbeat interval.

## Two expiries

A session with an unreachable lender expires one term after the report, even if heartbeats are answered. The caches knew
only the lease deadline, which was later, so until the next tick they could use pages that `/v1/ledger` no longer listed.
The lender still held the lease, so no promise broke. The simulator found it in 5 of 20,000 runs once it injected such
reports. The caches now get the earlier of the two times.

## The term is the outage, not the validity

The manual promised that a partition shorter than the 5 s term loses nothing, and partitions of 3.9 s lost whole leases. The
term ran from the last answered heartbeat, which is up to 1.15 s old when an outage starts, and TCP needs up to 1.5 s more to
deliver again after it. The test had used 3.5 s. A lease is now valid for the term plus those times and one retry: 8 s.

| Option | Outcome |
| --- | --- |
| Keep the lender's margin of a fifth on top | A dead borrower's pages return after 9.6 s, or 10.4 s on the simulator's slowest clock, above its limit of 10 s. Not built. |
| Stop using the pages at 5 s, keep their items, and resume if the session still exists | A third state in every cache, and a burst of misses after each pause of the borrower. Not built. |
| The lender recalls the pages at 8 s, and their quarantine lasts until 9.6 s | Chosen. A recall is safe at any time, so only lending them again needs the margin. |

The heartbeat interval is capped at 1 s, since a fifth of the longest term, 20 s, would have put its quarantine beyond the 30 s
of promise 3. The renewal states the validity in a new field, so a borrower trusts a lender of 0.1.0 only for the term.

**A second way to lose items.** Half a second into an outage the tenant borrows replacements, and it vacated one page at the
unreachable lender for each. A cache cannot read such a page back. The pages now only count as replaced, and count again if the
lender returns.

The cost is that a dead server's pages and items are given up 3 s later. The simulator's pauses and restarts were lengthened
from 9 s to 13 s, so that they still outlast a session, and the real fault tests' from 2 to 3 terms. In 8,000 simulated runs there
was no violation, and the longest recovery rose from 6.8 s to 8.9 s. Four real outages of 4.8 s (`test_short_outages.py`) lose
nothing, and each of them fails on 0.1.0.

**The longer validity reopened an old failure.** With the rebuilt market, seed 1140 (1 of 6,000 runs) exceeded the 10 s. A dead
server's first request arrived 3.6 s after healing, and was granted for 8 s. The lender refused only the incarnation that the
present one had replaced, and this server had restarted twice. It now refuses any incarnation but the one in its table, which
delays a restarted borrower until gossip arrives. That leaves a request that arrives before gossip knows of the death, which 6 s had
covered and 8 s does not. So a session is valid for only 3 s until the borrower acknowledges a change, and the borrower
acknowledges its first grant at once. After both changes, 20,000 runs had no violation, with 8.9 s at most.

## Do the checks fail?

Each safeguard was removed in turn, and the simulator run with both policies.

| Removed | Runs with a violation | Reported as |
| --- | --- | --- |
| Fence | 198 of 200 | A page reassigned while accessible |
| Quarantine | 153 of 200 | Promise 2 |
| Lender's margin, made -20% | 66 of 200 | Promise 2 |
| Lender's margin, made 0 | 7 of 200 | Promise 2 |
| Reconciliation | 22 of 200 | Promise 3 |
| Retransmission | 10 of 200 | Promise 3 |
| The ledger's floor, capped at 4 pages | 1 of 200 | Promise 4 |
| Borrower's term counted from receipt instead of sending | 0 of 1,200 | Only by `DelayedRenewalCountsFromItsHeartbeat` |

The floor is rarely broken without the ledger's check, because routing gives vacated pages to a tenant below its floor
first. `LedgerTest.FloorRefusesTransferAndShrinkage` tests the check directly.

## Measurements before 0.4.0

Real processes ran over loopback on a 32-core EPYC virtual machine.

| Figure | Result | Method |
| --- | --- | --- |
| Violations | None in 10,000 runs; ownership exact 9.8 s after healing at most | Simulated: `memtide-sim faults` |
| 1,000 servers start and join | 3.6 to 4.2 s in three runs | `memtide cluster --servers 1000 --tenants 3 --size 256KiB --page-size 16KiB` |
| Audit of that fleet; an idle server in it | Under 1 s; 0.15% of a core | `memtide audit` |
| 333 of 1,000 killed members removed | 15 s | SIGKILL |
| Idle server with 262,144 pages in 8 tenants | 0.27% of a core; 9.9 MiB beyond the pool | `cd tests; /usr/bin/python3 -m cluster.control_cost` |
| Its control thread, lending 41,000 pages to 200 borrowers | 1.5% to 1.7% of a core | The same run |
| An owner takes 37 GiB back from 200 reading borrowers, beside 45 GiB of idle memory | No item lost. Half, 90% and all were back after 24, 41 and 46 s, the pace of its fill. | One run: the owner stores 4 KB values at 0.9 GB/s |
