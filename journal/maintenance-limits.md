# What limits maintenance: demotion, size and the longest waits

[The planner's journal](space-planner-and-jobs.md#against-the-targets-at-272836f) and [the runs at production size](production-size-measured.md) left missed targets without a cause. This file has the causes.
All figures are measured on real processes over loopback. *Quiet* is a VM with 32 EPYC cores that ran nothing else. *Shared* is 8 reserved cores of a busy Xeon VM, with one run unless stated.

## Demotion

A tenant of 1 GiB gets saturating sets on 64 connections, and has one worker for each CPU. Its four lenders and the load generator have 8 further CPUs each. Uploads in GB/s, ranges of three runs, quiet.

| Values; CPUs | Growing: before | After | Full: before | After | Target |
| --- | --- | --- | --- | --- | --- |
| 16 KB; 4 | 1.3 to 1.8 | 1.8 | 1.5 to 1.7 | 1.7 to 1.9 | |
| 16 KB; 8 | 1.8 to 2.1 | 2.6 to 2.8 | 1.9 to 2.3 | 2.4 to 2.6 | 4 |
| 16 KB; 16 | 0.9 to 1.3 | 2.4 to 2.6 | 0.7 to 1.1 | 2.3 | |
| 200 B; 8 | 0.58 to 0.65 | 0.63 to 0.70 | 0.33 to 0.42 | 0.33 to 0.43 | 1 |

**The limit was the number of running threads.** A further thread joined only at the start of a time slice, and only if the latest plan had found a job. The last plan of a slice usually finds none.
Time outside jobs did not count as load either, so with 16 workers one thread stayed at exactly 1.0 CPU. It also woke each parked connection under the manager's mutex, and the woken workers preempted it there.

| Change, 16 KB | Gain by itself |
| --- | --- |
| A job's start requests the next thread, and waiting writers halve the threshold for it | From 1.9 to 2.0 GB/s to 2.4 to 2.8 (shared, one alternation). Later runs gave 1.9 to 2.5. |
| Writers are notified without the mutex | None in the rate (shared, and limited by the load generator) |
| The search for garbage prefetches its segments | Not measured alone. It was 8% of maintenance, all under the mutex. |

### What remains

One segment of 1 MiB, in a full tenant on 8 CPUs at 2.0 GB/s (quiet, with counters in each step; the times follow from the mean counts):

| Stage | ms | Maintenance threads, for each segment | ms |
| --- | --- | --- | --- |
| Staged, with its grace period | 0.3 | On a CPU | 1.2 |
| Encryption and upload | 1.6 to 2.1 | Waiting for the manager's mutex | 0.5 |
| Clean | 0.4 | Waiting for a CPU | 0.4 |
| The grace periods of its two slots | 0.7 | | |

All four job threads are thus occupied, while writers wait 70% of the time. The borrower takes 2.2 to 2.9 CPU seconds for each GB: two fifths in workers, two fifths in maintenance and one fifth in transfers.
**So 8 CPUs allow 2.8 to 3.6 GB/s with no idle time**, and 4 GB/s needs less CPU for each byte. With 200 B, 7 of the 8 CPUs are busy, and the workers take two thirds of that.
Beyond 8 CPUs the rate stays at about 3,000 segments a second, also with 8 job threads. What they share is the mutex, for which 0.8 threads wait on average.

These experiments were not kept. Each is against an unchanged build on the same quiet VM, where that build gave 1.8 to 3.0 GB/s on different hosts.

| Guess | Experiment | Result |
| --- | --- | --- |
| The transfer buffers | 24 MiB more | Within 7% in a full tenant |
| The pacer's window | Fixed at 2 MB | Likewise |
| `CpuYielder` | Off | Likewise |
| The reserve is the pipeline's depth | 128 slots instead of 32 | Within 8%. Only 6 segments are in the pipeline. |
| Too few threads | 8 instead of 4 | No gain while growing. A full tenant **falls** to 1.5 GB/s, since each thread's spare slots come out of the reserve. With 64 slots it is back at 2.5. |
| The mutex's wakeups | Spin for it | -2% to +12% |
| Each free slot wakes all 64 connections | Loaders wait up to 2 ms for 6 slots | 0% to 9% in a full tenant, and 7% to 11% with spinning. It fails four tests of the writers' waits. |
| The same | One callback for each worker | None (shared) |

## CPU against the hardware's limit

The limit is a blocking TCP round trip or stream with one pass of libipsec-mb, on both ends. Figures are borrower plus lender, in us, with replicas off (shared). A remote hit's is the CPU beyond a local hit's.
A multi-get of 16 reads three records at each lender, and the limit's batch has four. The target is 1.5.

| Values | Single hit; limit | Ratio | Hit in a multi-get; limit | Ratio | Demoted MiB; limit | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 300 B | 36.2; 20.9 | **1.7** | 7.8; 5.9 | 1.3 | 2,201; 712 | **3.1** |
| 2 KB | 35.3; 24.6 | 1.4 | 9.9; 7.1 | 1.4 | 1,086; 542 | **2.0** |
| 16 KB | 37.5; 28.6 | 1.3 | 18.0; 11.4 | **1.6** | 940; 595 | **1.6** |
| 200 KB | 170; 126 | 1.3 | 140; 109 | 1.3 | 950; 580 | **1.6** |

Transfers and lenders are within 1.2 to 1.4 times their part of the limit. The rest is in maintenance, which copies each record to an overflow segment and updates its index entry before it encrypts it:
260 us for a MiB of 16 KB values beyond the encryption, and 1,310 with 300 B. Encrypting straight from the client's segment would save the copy, but not the entries. That was not built.

## The rate against memcached

Three quarters borrowed, 3 workers on 5 CPUs, steps of a factor 1.25, one run each (quiet). Rates are the highest with a p99 under 2 ms, in thousands a second. The target is 0.8.

| Workload | memtide | memcached | Ratio | Highest without a failed get | Workers' CPUs at memtide's next step; memcached's there | Transferred / written: at the rate; at the highest |
| --- | --- | --- | --- | --- | --- | --- |
| 2 KB carts | 195 | 195 | 1.0 | 305; 305 | 2.5; 2.2 | 1.9; 1.3 |
| 2 KB Zipf, multi-get of 16 | 312 | 610 | **0.51** | 762; 953 | 2.9; 1.8 | 3.4; 2.4 |
| 16 KB uniform | 56, and 87 at 2.0 ms | 171 | **0.33** | 171; 171 | 2.1; 1.0 | 2.4; 1.0 |

**The three workers saturate at half of memcached's rate,** because a request also sends to and receives from up to four lenders, and decrypts. That is the remote hit's cost above, most of which is the limit's own.
Beyond saturation batches grow, so the throughput reaches 0.8 to 1.0 of memcached's, at a p99 of 20 to 100 ms. Maintenance takes 0.3 to 0.6 CPUs. The profile is flat: with carts, no function has over 5.1%.

**Carts transfer 3.6 bytes for each one written because of idle compaction.** That figure is at a low rate, with one lender and so no replicas. Of 113 MB/s, for 31.5 written, 11 are remote hits and at most 31.5 first uploads.
The other 71 or more are survivors, which are read and uploaded again. Overwrites leave segments half garbage, and those are compacted so that their memory shows as free. At the highest rate the budget brings it to 1.3.

## Size

Pages of 16 KiB give 3 GiB the segments of 200 GiB. 2,000 gets and 1,500 sets a second (shared). Maintenance is in percent of a core.

| | Before | After | A tenth of the size, before (quiet) |
| --- | --- | --- | --- |
| 204,800 local pages: idle; evicting | 0.76; 4.2 | 0.21; 1.0 | 0.12; 1.5 |
| 20,480 local and 217,000 leased, with complete replicas | 9.7 | 2.0 | 3.3 |
| The same: longest request after `flush_all` | 102 ms | 0.6 ms | |

| Pass over all segments | Cost | Now |
| --- | --- | --- |
| The census of replicas, each second | Most of the borrower's 9.7% | It visits 4,096 segments for each second and 16 for each changed slot, and sorts only the best candidates |
| The inspection, each second, and the search for garbage that follows it | The idle 0.76% | 16,384 segments for each second, unless it has seen an earlier expiry |
| Each plan ranked 1/256 of the segments | Probably most of the evicting 4.2%; not measured alone | It ranks 64 |
| After a flush, each plan searched all flushed segments for a victim | 40% of the process | Skipped. A cursor also skips the segments of an unavailable lender. |
| After the sweep, one step reclaimed all segments under the Log's mutex | All workers waited for 75 ms | 1,024 in a step |

The costs: the survival shares of an unchanged tenant of 200 GiB can be 50 s old, and its first item with an expiry is noticed up to 12 s late. With pages of 16 KiB, its first replicas take about twice as long.

The sweep after a flush still takes a whole core until it ends, since it visits each flushed entry. That follows the change. It no longer locks the segment of a local entry: 0.58 CPU seconds for 3.4 million instead of 0.74.
A remote entry is still marked in its directory. The tenant of 96 GiB was not run again.

## Requests that waited 38 to 58 ms

**They waited for TLS handshakes, and not for the index or a sweep.** A worker connects to a lender at its first read there, or after 20 s without one, and runs the handshake itself.
With these machines' OpenSSL configuration, which prefers P-384, that takes 4.5 ms of its CPU time. The earlier probes started with the measured period, and so met all handshakes at once.

| Borrower (shared) | Longest get; set at the probe's start | Afterwards |
| --- | --- | --- |
| 4 lenders. The profile has 54 ms in libcrypto, for 12 connections. | 23; 16 ms | 0.7; 0.9 ms |
| 27 lenders. It grows from 69 to 79 million items in 32 s, with a recall in each of the first 24 and a resize of the index. | 78; 58 ms | Under 8 ms from 0.7 s on |

No step of maintenance held the mutex for over 2.1 ms in the second. Handshakes on another thread would end these waits; that was not built.

## Compression delayed a recall

Compression preceded the evictions that a release of leased pages needs, and an overflowing tenant has plain values without an end. So the pages missed their notice, with their newest items.
It no longer does in such a tenant. In a borrower of 2 GiB with 33,000 requests a second, lost sessions fell from 3,709 to 34, and database reads by 1%.

## What the rules of `src/cache/space` are for

It has 3,280 lines, against an aim of 1,500. The changes above made none unnecessary. Each rule below was disabled by itself, in the unit tests of the cache, the remote tier and the end-to-end simulator.
Those marked * also ran `memtide-sim search` on 35 workloads, whose misses stayed within 0.1%: its CPU and link are never the limit.

| Rule | Without it |
| --- | --- |
| A search for garbage precedes the first eviction | Items that fit are evicted (7 tests) |
| Flushed segments stay for their readers | Begun replies and uploads fail (8 tests) |
| Loaders leave a margin | Writes that fit are lost, or wait behind a loader (4 tests) |
| The longest wait has priority | The cache's tests do not finish in 200 s |
| Unindexed chains have a limit | Stalled clients evict older items (4 tests) |
| Epochs pass with time | The order of reads is lost while nothing is evicted |
| Evictions wait for a shrinking index | A refill after a flush loses items (2 tests) |
| A floor's items stay local | They are lost with a lender |
| A busy cleaner drops survivors * | It exceeds its budget |
| A release compacts before writers evict | Only the planner's test fails. A drain returned 2 of 60 pages in 90 s. |
| Writers that may not wait use an idle link * | Only the planner's test fails |
| A clean copy's read items stay local * | Only the planner's test fails, and the search transfers 2% less |
| Evictions wait for compression * | **No test fails** |
| A stalled cleaner departs from the deadlines * | **No test fails** |

The last four are candidates for removal. They bound waits and losses under load, so that needs the regression matrix and the process tests, which were not run for it.
