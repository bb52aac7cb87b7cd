# Check of the wait rules, the pacer and the page batches

An independent check of 0.4.0's core against its promises, with 813c450 as the control. Figures are measured on real processes on an
overloaded host, unless they name a unit test.

## What held

| Promise | Load and faults | Result |
| --- | --- | --- |
| No wrong or old value, no loss within a floor, exact ledgers | Five campaigns of 90 s with random faults, 14 million recorded operations; one under TSan and one under ASan | No violation and no report |
| The same in mid-upload | 128 kills, pauses, resets, recalls and drains of lenders under a saturating load, in the three builds | No violation, and an exact audit |
| Damaged bytes become misses | The fault proxy flipped 6 million bits of uploads and replies, also during drains and under ASan | No violation |
| A key rotation loses nothing | Four rotations during a load of 150 MiB into a reservation | No loss |
| An owner keeps what fits its size | Fills, loads and carts of 2 to 900 KB on up to 64 connections, at 200 Mbit/s or under `max_bandwidth` | No loss |
| A loader keeps what fits | 300 Mbit/s, with 64 connections, a connection for each batch, fills beside it, or pauses of 150 ms | No loss, but see below |
| Files of 0.3.0 open | A rolling upgrade of five servers | The reservation and the usage history stayed |

## Bugs

**Uploads stopped themselves.** One loader of 500 KB values at 100 Mbit/s lost about 40% of its items in 10 of 40 runs. The window had grown to 114 KB, a queue of 9 ms. The read gate reports
such a queue after 20 ms, and the pacer only after three round trips. So the window fell to 22 bytes for about a second, although no item was being read, and the loader timed out.
A large window now first shrinks to what the link carries. Of 14 further runs none lost 40%. Two lost up to 9% after a stall of the host, as five did at 813c450.

| Shrink first if the window exceeds | Tests of `link_controller_test.cpp` that then fail |
| --- | --- |
| 2 KiB | 400 borrowers shed 1.4% to 3% of their reads with jitter or on a longer path, and a link of 8 Mbit/s carries half as much |
| 32 KiB | That link again, and the delay of 400 borrowers on a longer path |
| 48 or **64 KiB** | None |

Smaller windows still stop themselves, which is a known issue on links of about 20 Mbit/s.

**An old overflow evicted items that fit.** The share of evicted bytes fell only with further writes. In a unit test a tenant overflowed, was flushed or idle, and then
overwrote keys that fitted: a busy cleaner evicted 180 and 362 of them. The share now restarts when 1/16 of the slots are free, or after a second without an eviction while the cleaner is idle.
Real processes did not show it, since their cleaner was not busy enough.

**A drain counted upgraded servers.** It asks every server that it has ever known, also one with another peer protocol. So the drain of the last lender of 0.3.0
passed its check, and lost 22,722 of 30,690 items. It is now refused. The upgrade steps install the package first, so that the new command makes the check.

**Open: a new cart passes for a fill,** if its get has missed first, as with PHP sessions. A tenant of 16 MiB with a reservation took 30 MB/s of such writes. It lost 0.3% of them without a fault,
and 12% while its lender paused for 150 ms in every 850. Carts without a miss lost 8% in those pauses, once the allowance was used up. A load that opens a connection for each 20 KB is no loader, and lost 21% at 100 Mbit/s. 813c450 lost none. This follows
from the rules, and the server cannot tell the two kinds of writes apart.

## Replaced tests

| Test | Verdict |
| --- | --- |
| `lagging_lender_test.cpp` | As strict. Each rate is one segment in the former interval, and no bound changed. The writers are loaders, and the refills no fills, by the replaced rule. |
| `TheWritersOfAFullTenantDoNotWaitForMaxBandwidth` | The rule is replaced, but it checked only half of the local size. It now checks 80%. |
| `ABorrowerEvictsOldUnreadItemsBeforeNewUnreadOnes` | Loosened from 100 to 320. At 813c450 only 5 of 24 seeds meet 100. Their mean is 167 there and 193 now, with a standard error of 22 for the difference. It now bounds the mean of 8 seeds by 250. |
| `ModelTest` | Loosened: every variant accepted a refused `add` of an absent key. Restored, except where other workers can evict its chunks. |
| `SilentLenderDelaysOnlyThePagesThatAreNotExpedited`, `StaleValueTest::store_remote` | Only the premise changed |
| `page_request_processor_test.cpp` and its fuzzer, `link_controller_test.cpp`, the fault proxy, the mutations | As strict or stricter |
| `test_full_link_sheds_reads_and_loses_no_page` | A harder load. The removed assertion was its premise. |
| `test_demanding_clients.py`, `test_small_tenants.py`, `injections.py` | Stricter |
| `AnUpdateWhoseSourceIsFlushedAfterItsLookupFindsNoItem` | Unchanged. It was the last user of `AccessClient`, and now has a hook of its own. Racing threads detected its mutation in none of 60 runs. |
| `HistoryRun` | Its reply timeout is three times as long under a sanitizer. The release build keeps 30 s. |

A second reader checked two later replacements:

| Test | Verdict |
| --- | --- |
| `BackToBackBatchesAreAFullLink`, replaced by `OverloadTest` | Stricter. An expected failure of the read gate became tests of the outcome, and the case that remains open is still an expected failure. |
| `ABorrowerEvictsOldUnreadItemsBeforeNewUnreadOnes` | Looser for its first seed: a mean of 8 seeds under 250 replaces one seed under 100. The means are 167 at 813c450 and 193 now, so it would miss a loss of under 30%. |

## Second check: the memfd, waits for compression, floors and shedding

Measured on real processes on a busy host, with db2d6f4 as the control. Each figure is one run, unless it says otherwise.

| Promise | Load | Result |
| --- | --- | --- |
| Items that fit the floor survive a lender's crash | 60 to 113 MiB in a floor of 128 MiB, overwritten by two saturating connections for 3 s | None lost. The control lost 4% of 102 MiB and 16% of 113 MiB. |
| A loader that waits for compression delays no other writer | 300 and 680 MB of JSON into 128 MiB, and into 384 MiB of both tiers; two runs each, on 8 CPUs of their own, with the fix below | A cart writer of that tenant and one of its neighbor waited at most 2.6 ms, and lost nothing |
| Maintenance ends | The same | At most 1% of a CPU 40 s later. It takes about one for the first seconds, as in the control. |
| The memfd respects limits | `RLIMIT_FSIZE`, `RLIMIT_AS`, `RLIMIT_DATA`; upgrades after a shrink and after a tenant's removal | The server runs, and an upgrade allocates no discarded page. Every mapping of the pool is excluded from core dumps. |

Cgroup limits, swap and strict overcommit were not tested. The memfd can be opened through `/proc/PID/fd` by the server's user, which docs/security.md now says.

**A no-op ended a load.** `mn` and the binary no-op counted as retrievals, so quiet writes with one after each batch were no loader, unless a batch had 16 segments. Only gets and touches count now.

| Load in batches of 500, into 128 MiB | Items kept before | After |
| --- | --- | --- |
| 200 and 300 MiB of JSON values of 1.5 KB | 67%, 44% | All |
| 170 MiB of 300 bytes | 72% | All |
| 250 MB of random values, with a reservation and `max_bandwidth = "40MB/s"` | 61% (the control) | All |

**A shrink leaked memory.** `MADV_REMOVE` of half a huge page only zeroes it if the kernel cannot split that page, and reports success. Those halves stayed in the memfd, outside the resident size.
Pools of 512 and 2,048 MiB that shrank to 65 MiB kept 87 and 106 MiB. The removal is now repeated up to 16 times while `SEEK_DATA` finds data in its range, and they keep 65 and 66 MiB.
Removing whole huge pages would need no split, but also a second record of the discarded pages, in which an error would destroy items.

**Open: a session store passes for a client with a database,** since it stores a new session after its miss. Of 120,000 sessions in a tenant of 32 MiB, all of which existed:

| Gets, with the default `read_timeout` | Missed, without new sessions | With them | With them, in the control |
| --- | --- | --- | --- |
| 2,000 a second on one connection, from a lender that is 30 ms away | 0 | 42%, all shed by the connection | 16% |
| One multi-get of 60,000 keys, at 2 ms | 0 | 65% | 18% |

The control has no such rule, so the transport caused its misses, which vary from run to run. An application that then stores an empty session has lost the old one. The multi-get is now exempt:
a request that arrived after the connection became late must be late too. The first row is a known issue.

### A slow lender with replicas

The p99 of 38.9 ms in [replicas](replicas.md) recurs. Of 40 windows of 2.5 to 3 s without writes, in which one lender of eight was 20 ms slower, three had a p99 of 19, 63 and 139 ms, and the others at most 6.7 ms. In the worst, one segment was
demoted and 10 MB were replicated, so reads may have had only the slow copy. But a window that replicated 27 MB had a p99 of 1.3 ms. In the other two, `rack_survival_share` stayed 1, and tests had just started on the host's other CPUs. The cause is still unknown.
