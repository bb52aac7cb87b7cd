# Space: a planner, concurrent jobs and write-behind

## Problem

One thread cleaned for a tenant, and a segment had one location. Freeing a local slot needed an upload, which needed a leased slot, which needed a read-back, whose
survivors needed a local slot. With three quarters of its data borrowed, a tenant sustained 0.1 to 0.7 of memcached's rate, and 2.4 to 18 bytes crossed the network for
each one written. The design is in [architecture.md](../docs/architecture.md#space).

## Decisions

| Question | Choice | Alternative, and why not |
| --- | --- | --- |
| Remote eviction | It only scans the directory and leaves the survivors. Compaction is a separate job that sees them as a segment with garbage. | One job that evicts until its output is full: with 5% of survivors it evicts 19 segments ahead of need. |
| Outputs of local jobs | The log's shared open segments, and two spare slots for each further job | Open segments for each job: 3.5% of a tenant of 1,024 slots would be half-empty heads (estimated). Not built. |
| When to evict | One balance over both tiers, which counts clean copies and the jobs in progress | Separate rules for each tier, as before |
| No free leased slot | The survivors go through local slots | None: a recall can take the reserve, and a tier of under 16 slots has none |
| Reserve of a full borrower | 1/512 to 1/8 of the local slots, with the load | A fixed 1/64, which an idle tenant would pay with items. Not built. |
| Copying a record | Under its key's lock, with one lookup | Two lookups and a retry, as before, which an expiry that changes in place makes racy |

## Survivors

Simulated, `memtide-sim search --first-seed 3000000 --seeds 40`, the 9 borrowing workloads. With spare CPU the adaptive rule fetches.

| Rule | Misses / LRU | Bytes transferred / written | Within the second bound |
| --- | --- | --- | --- |
| Read segments back (29aa4e5) | 0.970 | 2.57 | 9 |
| Fetch survivors, or adaptive | 0.974 | 1.76 | 9 |
| `--survivors drop`, which still compacts garbage | 1.016 | 1.43 | 8 |

Measured at fb4b7ce on a quiet machine, three runs: 1 GiB local and 3 GiB borrowed, 3 workers on 5 CPUs, steps of 2 s. Rates are thousands of operations a second.
memcached has 4 GiB, and extstore 1 GiB and 3 GiB in tmpfs. Their steps lasted 0.6 s.

| Workload | Rate | Hit ratio | Transferred / written | p99, ms | memcached: p99; hits | extstore: p99; hits |
| --- | --- | --- | --- | --- | --- | --- |
| 16 KB uniform, multi-get of 4 | 60 | 0.64 | 2.6 to 2.7 | 0.7 to 0.9 | 0.3; 0.61 | 0.5; 0.18 |
| | 90 | 0.63 | 1.7 | 1.2 to 10 | 0.4; 0.61 | 0.6 to 1.3; 0.18 |
| | 160 | 0.58 to 0.60 | 1.15 to 1.20 | 9 to 41 | 0.9 to 2.4; 0.61 | 3 to 69; 0.18 |
| 2 KB carts, half sets | 100 | 0.61 | 4.0 to 4.2 | 0.6 | 0.2; 0.59 | 0.2; 0.15 |
| | 200 | 0.60 | 1.8 to 2.0 | 4 to 25 | 0.3 to 0.6; 0.58 | 0.3; 0.15 |
| | 400 | 0.54 to 0.55 | 1.25 to 1.32 | 11 to 25 | 0.9 to 1.7; 0.58 | Fails gets |
| 2 KB Zipf, multi-get of 16 | 500 | 0.90 | 2.9 to 3.8 | 1.1 to 4.5 | 0.5; 0.89 | 0.8 to 2.1; 0.57 |
| | 700 | 0.90 | 2.9 | 1.8 to 3.3 | 2.4 to 13; 0.89 | Over 130 |

So the throughput is about memcached's, but the rate with a p99 under 2 ms is a quarter of it for carts, and about half at 16 KB. In the Zipf row the workers saturate
first, so maintenance keeps fetching. The reserves then grew only after writers had waited, which is the likely cause of the p99; they now follow the load too.

With 16 workers and saturating sets, uploads reached 1.4 to 1.7 GB/s with values of 16 KB, on 1.4 to 1.9 CPUs of maintenance, and 0.53 to 0.60 GB/s with 200 B, on 2.2.
No thread of the borrower was saturated, and the limit has not been found. 813c450 reached 0.47 and 0.15.

## Wrong guesses and failures

- **Survivors yield at one CPU of maintenance,** with the square of that share. At 16 KB the machine saturated at 119,000 operations a second with 0.74 CPU, while 2.0 bytes
  still crossed (one run, shared host). Transfers cost as much again as the jobs.
- **The budget counts one tenant's jobs.** Five tenants on a saturated host of 4 cores each saw a light load, and fetched 37 MB/s of survivors. It now counts the server's.
- **Waiting writers show a limited link.** A value of several segments always waits for the cleaner. Survivors were dropped beside an idle link, and sessions missed 2.4 times as
  often as under LRU. The share of waits now counts squared.
- **Write-behind ends the losses of sessions that pass for fills.** It only covers a quarter of the local size. In a full tenant, fills of several segments also evicted the newest
  local items: seeds 3000070, 3000080 and 3000097 missed 1.35, 1.24 and 1.09 times as often as LRU. With fills under rule 5 they miss 0.99, 1.00 and 1.00 times as often.
- **All fills can share rule 5.** On a link that remote hits saturate, one stall of 200 ms was followed by no shedding and 4,393 failed gets (simulated). Fills stay exempt there,
  which needs both the pacer's signal and that of a link full of reads: with only the first, one seed of two still failed. With both, none of eight does.
- **Fills and other writes can share one allowance.** The fills' waits for a CPU used it up, and all writes then evicted beside an idle link. The fault tests' racing fleet
  hit 25% with 30,000 evictions, against 42% with 8,400 at 29aa4e5. With an allowance for each kind it hits 49% with 100 to 500 (measured, overloaded host).
- **Every wait of a fill can use up its allowance.** Under TSan, refills of 300 KB values waited for the cleaner's CPU, and then evicted beside an idle link: 3,300 evictions in 35 s, with 50 of 89 items
  held and half of the leased slots free. An eviction ends a whole chain, so its few demoted chunks were wasted. Fewer garbage searches did not end that. Such waits now count only in a full tenant, and the test takes 5 s.
- **The queues of compression can be purged by the tenant's target size.** A shrink from 6,400 pages to 64 then purged them in each step: over 180 s under TSan, and now 32 s.
- **A search for garbage can precede each cleaning.** With segments of 4 KiB, searches took 75% of the maintenance thread under TSan. Their share now follows the segment's size.
- **Write-behind may take open segments.** In a small tenant that opens another, without an end.
- **A release takes the free leased slots at once,** so the survivors of its segments had no output. Without a free slot, victims now come from the pages that stay.
- **Evictions for writers can precede all remote compaction.** Under ASan, writers kept the local balance negative, so a release never got leased slots: a drain returned
  2 of 60 pages in 90 s (measured, overloaded host). Such a release now compacts segments that are half garbage first. Without garbage it still waits for a pause of the writers.
- **A compression step that runs out of slots** leaves garbage, whose compaction started the same step again.
- **The size.** The aim was 1,500 lines. The planner, the jobs and the rules for chains, flushes and waits take 2,900 in `space` and 1,400 in `cleaner`.

## Replaced tests

| Test | Now | Reason |
| --- | --- | --- |
| `test_rolling_maintenance_keeps_values_and_hits` | Its reader has 56 pages instead of 40, with the same keys and bounds | The directories of its 30,000 items take 16 pages. With 40 it could borrow only 446, and kept missing 1% under sanitizers. |
| `FillsNeverWaitAndStillSaturateTheLink` | The same bounds on a congested link, and rule 5's bound otherwise | Fills share the allowance |
| `AFillOfAnotherConnectionsMissNeverWaits`, `FillsThatSaturateTheLinkDoNotStarveALoader` | Rule 5's bound for the fills | Likewise |
| `TheRefillsOfAFullTenantAreNotHeld*` | At most 200 ms, not less than 200 ms | Likewise |
| `RareBurstsOfOtherWritesLoseNothing`, `ABurstOfCartsThatFollowTheirMisses*` | Bursts of 580 items, not 400. The second passes, and has a new expected failure on a congested link. | 400 fit the clean copies |
| `SilentLenderDelaysOnlyThePagesThatAreNotExpedited` | 12 to 16 pages leave at once, not up to 8. The lenders become suspect after 50 ms. | Clean copies; the transport now detects stalls |
| `FreeLocalPagesReplaceReleasedRemoteOnes` | No longer expected to fail | Fixed |
| `ASetAfterFlushingAFullIndex*` | 90 sets, which fit one segment, not 100 | A full tenant has one free slot, and the two steps that free another also finish this small sweep |
| `LocalItemsTakeNoSpaceInARoundOfReads` | 4,000 small items, not 5,000 | Their directories reached the limit of metadata |
| `StaleValueTest::start_evacuation` | Steps until the first read | It is no longer the first job |
| `ModelTest.Concurrent*` | Two maintenance threads. The test of dictionaries lets maintenance finish every 100 steps. | Compression takes only spare time |
| `ModelTest`, a refused `add` of over 4 KiB | Allowed only if the cache counted a store without memory meanwhile | It was allowed always with concurrent workers, and never with interleaved connections, which can evict its first chunks too |

## Later changes

| Change | Gain by itself |
| --- | --- |
| While the items fit the floor, compaction precedes demotion and the drop of a clean copy | A busy cleaner's items survive the loss of all lenders (virtual time only) |
| An evicting borrower's reserve lasts 20 ms of writes | No write waits for a pause of 10 ms (virtual time). It takes 0.4% of the memory in `full`. |
| Growth counts towards `eviction_share` once a tenant overflows, and keeps a lull from resetting it | Carts had a p99 of 122 ms when their rate rose again, since all garbage down to 1/16 was compacted first. Not measured alone afterwards. |
| A search for garbage checks only the segments that it returns, and is rarer under load | It was 45% of maintenance on saturated machines, and is 3% with 200 B values on loopback |

With all of them, the 35 workloads of `memtide-sim search --first-seed 3000000 --seeds 40 --max-size 256MiB` miss 0.927 of LRU, against 0.926 (simulated).

The review of four late fixes found no fault. The tests of idle compaction and of fills beside free leased slots are new. The purge of the compression queues changes only a cost, and has no test.

## Against the targets, at 272836f

Measured in one run on a quiet machine, with the setup of the table above and steps of a factor 1.25. The rate is the highest with a p99 under 2 ms, in thousands a second.

| Workload | memtide; hits | memcached; hits | extstore; hits | Ratio | CPU of memtide, lenders, memcached, us | Transferred / written |
| --- | --- | --- | --- | --- | --- | --- |
| 2 KB carts | 137; 0.57 | 267; 0.59 | 171; 0.15 | 0.51 | 17, 7, 8 | 2.3 |
| 2 KB Zipf, multi-get of 16 | 300; 0.91 | 732; 0.89 | Under 300; 0.57 | 0.41 | 9, 4, 4 | 2.3 |
| 2 KB Zipf, single gets (the load generator is the limit) | 90; 0.89 | 90; 0.88 | Under 90; 0.58 | 1.0 | 33, 9, 22 | 4.8 |
| 2 KB uniform, multi-get of 16 | Under 170; 0.64 | 415; 0.59 | Under 170; 0.17 | Under 0.41 | 15, 7, 5 | 2.3 |
| 16 KB Zipf | 50; 0.88 | 191; 0.89 | 98; 0.59 | 0.26 | 33, 11, 11 | 2.2 |
| 16 KB uniform | 73; 0.64 | 143; 0.61 | 114; 0.62 | 0.51 | 46, 18, 16 | 1.9 |
| 200 KB | 7.6; 0.64 | 18.6; 0.64 | 11.9; 0.46 | 0.41 | 299, 93, 74 | 1.5 |

The target of 0.8 is missed. A request costs the borrower two to four times memcached's CPU, on the same five CPUs. The rates just above these fail on p99 and not on throughput:
twice the rate fails no get in five rows. The borrower's threads then wait for a CPU, while maintenance still fetches survivors.

| Target | Result |
| --- | --- |
| A million gets/s of 1 KB on 16 cores, p99 under 2 ms | 1.9, 1.0 and 1.0 ms, after a first step of 62 ms. 1.5 million has 42 ms. |
| Demotion on 8 cores: 4 GB/s at 16 KB, 1 GB/s at 200 B | 1.1 to 1.7 and 0.5 to 0.8. A faster machine reaches 2.2 to 2.9 at 16 KB on 5. |
| At most 1.3 bytes transferred at the highest rate | 1.0 to 1.2 for saturating sets, and 1.3 to 1.4 for gets at three times the sustainable rate |
| Three times the sustainable rate is no worse than trading off | Missed. Of 1.36 million uniform gets/s, 62% fail, against 25%. Both are far beyond their workers' CPU. Hits are 0.20 against 0.13. |
| Evicting Zipf sets scale to 8 workers at 70% | 3.6 million/s on 8 CPUs, against 1.3 on 2 (69%) and 0.45 on 1. The cleaner takes 25% to 32% of the CPU. |

**Demotion is limited for each segment, not for each byte.** Nothing is saturated: on 8 CPUs the workers take 2.3, maintenance 2.0 and transfers 1.0, and these threads wait for a CPU for another 1.7.
Eight lenders instead of four add 8%, and idle CPUs that halt instead of polling 8%. Segments of 256 KiB instead of 1 MiB cut the rate to 0.63 GB/s. In a trace, loaders are blocked half of the time,
with on average 2 uploads and 0.1 other demotions in progress, so neither the link nor the buffers are the limit. Each segment passes two grace periods and several wakeups, and an upload
polls two to four times for its grace period. That these delays are the cause was a wrong guess: [it was the number of threads](maintenance-limits.md#demotion).

**Carts cannot reach 2 network bytes for each one written** with the memory that the market buys (calculated). The first upload is 1, and remote hits are 0.35. Compacting a segment that is half garbage
transfers 2 more for each byte freed. The limit needs segments that are 3/4 garbage, and the tenant holds only a third more than its live bytes. One run with replicas on, on a shared machine, measured 3.58, and 1.01 for writes that are never read.

`src/cache/space` was not reduced.

## A deadlock of the floor's rule and a waiting job

`test_borrowers_resume_after_the_lender_fails_during_transfers` failed once with ASan: one borrower demoted nothing for 6 minutes. Copies of it, run side by side, showed all of that tenant's writers parked, in 2 of 48 runs.
My first guesses were the suspension of demotion, a missing lease and starved handshakes. A dump of the planner's snapshot showed none of them:

1. A demotion had no slot for its survivors. It waited, since a clean copy could be dropped.
2. The items fitted the floor and had garbage, as after a lender's crash. So the planner would only compact, and dropped no clean copy.
3. No compaction starts without a spare slot while another job copies.

The rule of step 2 came with e2140365. It now yields while a job is blocked and no slot is on its way, so a clean copy is dropped. The other remedy, to stop that job's wait, would have evicted items that fit the floor.
After the change, none of 108 runs stalled. One, at a load of 200, missed the copy's shortened limit of 9 s; the borrower that I inspected was still storing and uploading.
