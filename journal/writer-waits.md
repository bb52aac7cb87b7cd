# Writer waits: bound the share of time, not each wait

## Problem

At 813c450 a write could wait 200 ms for each upload. Fills were therefore held to the link's rate, and the gets behind them queued without
a bound ([the run on 400 machines](main-job-813c450.md)). Under overload the cleaner also copied the same survivors again and again.
The rules that replace this are in [architecture.md](../docs/architecture.md#writes-that-outrun-the-link).

## Each change by itself

Simulated: `memtide-sim run`, two tenants of 32 MiB that surge to 192 MiB of 2 KiB values, 80 Mbit/s, two seeds. Each row removes one change.
The reads are of the second wave, with 172,000 without trading and 112,000 on an unlimited link. Their noise is about 2%.

| Variant | Database reads, thousands | p99, ms | Blocked, ms | Copied locally, MB |
| --- | --- | --- | --- | --- |
| All changes | 131, 130 | 13, 14 | 1, 2 | 152, 149 |
| Fills wait as loaders do | 146, 142 | 612, 730 | 42,500 | 149, 159 |
| No eviction ahead of need | 129, 130 | 14, 12 | 140, 149 | 154, 162 |
| No early demotion | 135, 127 | 13, 15 (24 instead of 13 in the first wave) | 7, 10 | 182, 169 |
| One cutoff for both tiers | 129, 128 | 12, 15 | 0 | 184, 202 |
| No budget | 132, 132 | 13, 12 | 0, 5 | 155, 154 |

The last two matter where the CPU does. In `writer_wait_test.cpp`, as bytes copied for each one written:

| Change | Without | With |
| --- | --- | --- |
| The local tier's cutoff | 35 | 1.7 |
| Garbage thresholds that follow the utilization | 2.7 | 0.37 |
| Dropping survivors, with 20 gets for each set | 3.1 | 1.2, with the same misses |

Simulated carts (`carts_100` and `carts_300` of the matrix, with CPU times multiplied by 1 and 2), as p99 in ms. Each row adds to the one above.

| Change | 100, x2 | 300, x1 | 300, x2 |
| --- | --- | --- | --- |
| The wait rules | 33, with 117,000 evictions | 28 | 87 |
| A busy cleaner demotes instead of compacting | 1.6, with 54 | 16 | 102 |
| The evicted share is an average over one turnover, not 32 segments | 1.6 | 9.6 to 15 | 85 to 118 |
| No compaction of little garbage while the free slots run out | 1.6, with 1,000 | 7.1 | 21 |

With spare CPU and link, `memtide-sim search` on 27 workloads misses 0.898 of LRU, and 0.905 at 813c450. On real processes the demo reads its
database 30,503 and 30,431 times, and 30,420 and 30,437 at 813c450. A third run failed 32,000 gets while the host was overloaded.

## Real processes

One run each, on 6 shared CPUs. The surge has one borrower with five tenants, and a link of 1,200 Mbit/s with a round trip of 2 ms and 2 ms of jitter.
No get failed in it. The reads are of both waves, and about 900,000 without trading.

| Case | Reads | p99 of the two waves, ms |
| --- | --- | --- |
| Four connections for each tenant | 776,850 | 13, 16 |
| One connection | 776,837 | 14, 19 |
| 500 Mbit/s without jitter | 776,835 | 13, 21; the bare round trip had 14 |
| Three times the rate, and a host that pauses for 30% of the time | 2,189,000 | 48, 187 |

A load of 300 MB over 200 Mbit/s, on four connections, lost nothing. Gets with fills on a fifth had a p99 of 0.8 ms meanwhile.

On 10 Gbit/s, before the last two changes of the carts' table, `carts_100` had a p99 of 7.9 ms (1.2 without trading) and no wait for a slot. `carts_300` had 125 ms (1.5),
from the burst of the allowance. Neither failed a get. On the overloaded host, where the p99 without trading was 93 ms, `carts_300` failed 84,000 gets, which waited mostly for remote reads.

Writes no longer wait for slots in the surges. What remains is the connections' wait for remote reads:

- Replies were held across consecutive rounds of remote reads, which made the first row's p99 39 to 89 ms.
- A round took 128 KiB of input. With 1 MiB, the simulated p99 at a round trip of 10 ms and 8 ms of jitter falls from 1,191 to 114 ms.
  The last row was repeated while the host was overloaded: 2,064 ms and 103,000 failed gets with 128 KiB, and 306, 348, 415 and 981 ms without a failed get with 1 MiB.
  Two runs of the final code there had 2,030 ms and 230,000 failed gets, and 1593 ms and 0 failed gets. It has not been measured on a quiet host.
- Read-backs of a full tier and item reads together fill the link, so a read takes 13 ms instead of 8. One read-back at a time for each tenant
  gave 118 ms in the last row, for 4% more reads. It is not in the code, since it would limit a lone tenant on any long link.

## Wrong guesses and failures

- **A reserve that grows only with waits.** Fills never wait, so it stayed at one slot, and a value of two segments evicted beside an idle link.
  A borrower now demotes early while its slots are plentiful, counting those that compaction will free.
- **Any connection that has written a segment is a loader.** Three large sets between two gets were enough, and blocked it for half of the time.
- **No write of a full tenant waits.** On an idle link, its loaders and large values then evicted its newest items before the oldest remote ones:
  sessions missed three times as often as under LRU. Its writes now follow the other rules unless the link is the limit.
- **Every wait uses up the allowance.** A borrower that was short of CPU evicted beside an idle link, and kept no remote tier. Charging only while
  `Lender::is_link_limited` fails too, since that is false on a saturated link without loss.
- **Evictions always go first.** Fills that took all of the CPU then left the link idle for seconds. Every fifth cleaning now demotes while it is idle.
- **A fixed margin for loaders.** Restoring it took a loader's whole timeout. It now grows slowly, and shrinks after half of that timeout.
- **Buying pages for garbage** when the cleaner is busy, and **not counting free leased slots as capacity** while the tenant evicts: no gain beyond the noise.

## Open

- A write can wait 200 ms for a silent lender's item, and then 200 ms for a slot.
- A burst that exhausts the allowance costs its requests up to 200 ms, once.
- The rules took more code than the timers that they replace: `src/cache/space` grew by about 160 lines.

## Replaced tests

| Test | Now | Reason |
| --- | --- | --- |
| `AFullTenantWaitsForMaxBandwidthAndKeepsItsNewestItems` | `TheWritersOfAFullTenantDoNotWaitForMaxBandwidth` | The rule is replaced |
| `ATenantThatWasFullWaitsForItsNewPages` | Its gets miss other keys, so its writes are no fills | A fill never waits |
| The other tests of `lagging_lender_test.cpp` | One connection for all writes, whose writers start as loaders, on a link with a bandwidth | The bounds are unchanged |
| `RepeatedShortSuspicionsEvictNothing` | No longer expected to fail | Fixed |
| `SilentLenderDelaysOnlyThePagesThatAreNotExpedited` | Up to 8 pages are released at once, not 7 | The early reserve is free |
| `ABorrowerEvictsOldUnreadItemsBeforeNewUnreadOnes` | 1% of 32,000 keys, not 100 | Without early demotion, 16 seeds give 71 to 370, and with it 65 to 264 |
| `StaleValueTest::store_remote` | Writes more filler if the key is still local | Its segment can stay open |
| `ModelTest` | An `add` of over 4 KiB may be refused for an absent key | Its first chunks can be evicted, as documented |

## A livelock between demotions and evictions

`test_rolling_maintenance_keeps_values_and_hits` got no reply for 30 s, in about one run of 30 under load. With 40 starting fleets at a time, 8 of 444 had every
writer in `free_slot` for over 4 s. The first guess, a deadlock of pending writes, was wrong: the request states showed that at once.

While fills bypass the network, every fifth cleaning demoted a segment to use the idle link. All local items had just been read, so four evictions freed nothing. The
demotion then reset the stall count, before it let the cleaner evict early, and the next eviction copied the overflow segment back before its upload.

Those demotions now stop once a writer has waited 50 ms for a slot. The same probe then ran for 55 s without a stall of 1.5 s. No test in virtual time reproduces it yet.
