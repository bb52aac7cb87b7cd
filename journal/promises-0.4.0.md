# The promises of 0.4.0, checked independently

Commit 458fd936, release build. All figures are measured, in one run of 6 minutes on 24 shared cores at a load of 60 to 100.
The client and the checker share no code with `tools/history`, and are not in this repository.

No get returned an old or foreign value in 59 million recorded operations. One of the five campaigns failed, with the two [open findings](#open-findings).

## Method

Racing, pipelining text and meta clients record every request and reply. The checker searches for a linearization of each key, with
connection order, flags, CAS tokens and expiry. Every ledger is polled ten times a second. After each healing, the ledgers are compared, and `memtide audit` runs.

| Campaign | Operations | Faults | Remote hits | Longest time to exact ownership | Result |
| --- | --- | --- | --- | --- | --- |
| Kills, pauses, restarts, partitions, recalls, drains and reloads | 33.4M | 62 | 81% | 7.7 s | Passes |
| The same, compressible, with `miss_wait` | 8.5M | 40 | 78% | 7.8 s | Passes |
| The same, with values up to 3 MiB | 0.36M | 28 | 67% | 7.7 s | Passes |
| Moves, evacuations and upgrades during faults of servers and racks | 10.7M | 33 | 37% | 11.5 s | Passes |
| The same, compressible | 6.5M | 37 | 31% | 7.6 s | Fails twice |

The last two have six servers in three racks, a plain tenant, a TLS tenant, and 3,000 carts that nobody refills. Clients use the current and all former addresses.
A fault starts within 0.4 s of the command. These two require 1,000 remote hits a second and not half of all hits, since a tenant that moves beside a donor gets local pages.
All 45 directed scenarios pass.

The check can fail. It reported a second server for one tenant's keys (15,382 keys), a deleted cart (3 of 3), and all 10,758 anomalies planted in the records.

## Verdicts

| Promise | Verdict |
| --- | --- |
| A get returns the latest acknowledged value or a miss, and never another tenant's | Holds |
| Commands are linearizable and in connection order; absence is final; `NOT_STORED`, `EXISTS`, `TOUCHED` and `DELETED` mean that the item existed | Holds, except for one `add`: finding 1 |
| A page has at most one borrower | Holds in 64,470 ledgers |
| Ownership is exact within 30 s of a healing, and `audit` agrees | Holds, after at most 11.5 s |
| A floor is never lent | Holds in the same ledgers |
| There is no central broker | Holds: trading continues without the seeds |
| A lender's failure causes no error and no hang; a silent lender gives the documented replies | Holds |
| An abandoned write does not overwrite its retry | Holds in the scenarios. The campaigns' clients abandon none. |
| At most one server serves a shard, and its old addresses forward or fail | Holds |
| Without a fault, a move, an evacuation or an upgrade keeps every item, and closes only TLS connections | Holds in 29 rounds |
| Replicas keep the items of a failed lender or rack while the survival share is 1 | Holds in 18 of 19 rounds: finding 2 |
| A short partition keeps the pages, a drain keeps the items, and a recall waits for no borrower | Holds |
| Lenders and the network see no plaintext, and a dictionary has no rare string | Holds |
| A reload applies whole or not at all, and guards apply to open connections | Holds |
| Replies equal memcached's, in both tiers | Holds for the text and meta commands |
| The examples, keys, options, metrics and status fields of 0.3.0 (813c450) work, and its state and usage files open | Holds. A drain, a reservation and the usage history survive. |

Not checked: the binary protocol, client certificates, Unix sockets, warming during faults, systemd, and every figure of speed or hit ratio.

## Open findings

Neither has a test, since neither could be reproduced on demand.

1. **One `add` of 39,358 bytes got `NOT_STORED` for an absent key.** The tenant had 1 MiB, another upload of 34 KB ran beside it, and a server had just restarted.
   The protocol page documents that reply for a value whose first pieces are evicted or lost, and the guarantees' table lacked the exception. It has it now. That cause is likely, but
   unproven: the run did not record `store_no_memory`, and 5,310 such adds beside a restarting lender were all stored.
2. **A rack's loss cost 47 of 3,000 carts although the survival share had been 1 for 2.5 s.** At least 100 carts had been written 3 s earlier. The cause is unknown.
   An earlier run, which read the gauge only once, lost 721 carts 2 s after their move. The gauge is 1 until a tenant's first census: it read 0.89 just before a move, and 1 just after it.

## Fixed during the check

| Finding | Fix |
| --- | --- |
| The migration runbook waits until `status` shows `copied`, and the line had "321 items copied" from the start. A script that followed it kept 1,083 of 19,999 items. | ebe17a80 |
| 5 of 123 connections that opened at an old address during upgrades of the new home were reset. The new program completed handshakes before it had its routes. | a5bee350: none of 231 |

The runbooks for a migration and its way back, an upgrade, maintenance, a dead server, a rack without power and a key rotation were followed on six servers, from the docs alone, at 93008d97.
Apart from the first finding above, they were right. The migration copied every item, and in the others the borrower kept 20,000 of 20,000.

## Changes to the checker

The checker of 0.3.0 failed five scenarios, for the reasons below. Its minimums of remote hits and dictionaries, which an earlier run had missed, were met in all five runs of the unchanged checker, so that miss has no known cause.

| Scenario | Change |
| --- | --- |
| A silent lender | `replace` now stores there. The history check is stricter too: only `cas` keeps an exception at a silent lender. |
| Abandoned writes | Both writes now take effect, so the scenario expects the exact value. |
| Dictionaries | The tenant is smaller, since compression starts when it is three quarters full. |
| `add` of a recalled key whose notice is delayed | A get comes first, since `add` no longer asks the lender and so does not find the fence. |
| Replies equal memcached's | It failed once, on a stale mark. `ms I C1` matches memcached's first CAS token, which would explain that, so another key now takes that token. |

## Reproductions of earlier bugs

`repro/run.py` printed `155 of 158 scripts hold; failing: S1 B15 R19`.

| Script | Reason |
| --- | --- |
| S1, `dictionary_whole_records.py` | It times out: its tenant of 64 MiB is too empty to train a dictionary. With 10 MiB it holds. |
| B15, `upgrade_without_seed.py` | It upgrades no seed first, which the changelog's first step requires. In that order it holds. |
| R19, `r19_shrink_to_four_pages.py` | It shrinks a tenant of 128 pages to 4. The docs now give the real minimum, and the reload is refused with the cause. |
| B2, `borrowed_item_heap.py` | It counts as holding only because it reads `RssAnon`, which no longer has the pool. With `RssShmem` it **fails**: 279 MiB against 219, for 450,000 large values. That is a [known issue](../docs/known-issues.md#memory-beyond-the-budget). |

L24 held here. An earlier run on starved CPUs lost 11 of its 9,100 values.
