# Production size, measured

[Later runs](maintenance-limits.md#size) found the causes of the maintenance CPU and of the longest requests below.

## Method

Release build of 83f458ce, default settings, over loopback, on a VM with 32 AMD EPYC cores and 128 GiB that ran nothing else. Its kernel, 6.18, gave shared memory no huge pages.
**Each case ran once.** The load generator is not in this repository. Its loaders send batches of up to 256 sets with incompressible values. Open-loop probes measure the latency, and verify each value: none was wrong.
CPU time is from each thread's `schedstat`, in percent of a core, summed over the threads of one name.

## One tenant of 96 GiB

8 workers, 8 loader threads and 200 B values. The probes send 5,000 gets and 2,000 sets a second. The two sizes ran one after the other.

| | 1 GiB, 4.3 million items | 96 GiB, 412 million items |
| --- | --- | --- |
| First reply | 0.03 s | 0.15 s |
| Pool resident after | 0.2 s | **262 s** |
| RSS above the pool, when full | 21 MiB | 69 MiB |
| Fill: sets a second; longest get; longest set | 5.6 million; 1.0 ms; 2.9 ms | 6.0 million; 8.2 ms; 16.8 ms |
| Full and idle: maintenance; control | 0.01%; 0.06% | 0.27%; 0.05% |
| Probes only: get p50 / p99 / p99.9 | 0.06 / 0.22 / 1.8 ms | 0.06 / 0.22 / 1.8 ms |
| Probes only: set p50 / p99 / p99.9 | 0.07 / 0.29 / 2.3 ms | 0.07 / 0.29 / 2.3 ms |
| Probes only: workers; maintenance; control | 22%; 0.02%; 0.14% | 23%; 0.31%; 0.14% |
| First evictions, unpaced: set p99; longest | 1.2; 2.0 ms, in only 0.3 s | **14; 37 ms**, in 10 s |
| Evicting at 100,000 sets/s: p99 of gets; of sets | 0.41; 0.41 ms | 0.35; 0.45 ms |
| The same: workers; maintenance; control | 39%; 2.5%; 0.5% | 33%; **19%**; 0.3% |
| Evicting, unpaced: sets a second; set p99; longest | 5.3 million; 1.3 ms; 23 ms | 6.2 million; 0.6 ms; 16 ms |
| The same: workers; maintenance; control | 503%; 117%; 3.7% | 525%; **199%**; 1.8% |
| 12 s at 100,000 sets/s after `flush_all`: set p99; maintenance | 0.38 ms; 1.9% | 0.41 ms; **100%** |
| SIGTERM to exit | 0.03 s | 0.32 s |

The target was the latency and the CPU time of a small tenant. Steady latency, the workers and the control thread meet it. Maintenance does not: paced eviction costs it 7.5 times as much, for a cause that was not profiled.
After the flush it removed 7.5 million entries a second, so it needs about a minute for all (extrapolated). The script waited for the population before it wrote, so latency during it was not measured.
The population also paid for the VM's first use of its memory, and the two costs were not separated. Mass expiry was not run.

## Ten times the pages and leases

Pages of 16 KiB give a small tenant the page count of a large one: 204,800 are those of 200 GiB. 3 workers, 900 B values, 2,000 gets and 1,500 sets a second, and four lenders.
The two sizes of each pair ran at the same time.

| Local; leased pages | 20,480; 0 | 204,800; 0 | 2,048; 24,273 | 20,480; 215,218 |
| --- | --- | --- | --- | --- |
| Get p50 / p99, ms | 0.07 / 0.17 | 0.07 / 0.21 | 0.25 / 1.65 | 0.17 / 0.82 |
| Set p50 / p99, ms | 0.07 / 0.29 | 0.06 / 0.27 | 0.11 / 0.64 | 0.06 / 0.29 |
| Longest request, ms | 4.9 | 4.4 | 58 | 52 |
| Workers | 12% | 13% | 30% | 24% |
| Control | 1.0% | 1.0% | 0.7% | 0.6% |
| Maintenance | 1.5% | **3.8%** | 3.3% | **14%** |
| Maintenance without requests | 0.12% | 0.68% | 1.1% | 40%, while pages were still being transferred |
| `drain` | | | 12,096 pages in 0.28 s | 93,167 pages in 1.06 s |

Again only maintenance grows with the size. Both borrowers had requests of 40 to 60 ms in these 6 s, and none above 9 ms in the later phases. Their cause was not traced.

## A growing borrower under recalls

8 GiB local, four lenders of 16 GiB and 24 of 32 MiB. It grew from 113 to 126 million items at 400,000 sets/s in 32 s, and one small lender recalled in each of the first 24.
Sets stayed at 342,000 a second or more, and nothing was evicted. The p99 and the maximum were 11 and **38 ms** for sets, and 20 and **49 ms** for gets, which include remote ones.

That is above the target of 20 ms, but does not show its cause. The VM's CPUs waited 266 s for the host in this run, against 484 s of CPU time, and at most 26 s in the others.
The control period without recalls did not finish within the time limit. No large resize fell into the period: the script takes `hash_bytes` for the index alone, but it counts all metadata segments.
In the next run, with 0.2 s of such waits and no recalls, a borrower grew from nothing to 110 million items at 2.5 million sets/s. Its longest get took 14 ms, and its longest set 15 ms.
[Index growth](index-growth.md#open) has the earlier runs.

## Removing a lender of 8 GiB

That borrower: 4 GiB local, 23.6 GiB borrowed from five lenders of 8 GiB, and 200 B values. The steps ran in this order, each on the lender that had lent most. Lent memory includes replicas.

| Step | Time | Evicted | Longest get; set |
| --- | --- | --- | --- |
| `drain` of 5,249 MiB | 2.8 s, or 2.0 GB/s against a target of 1.5 | 0 | 4.2; 3.4 ms |
| SIGTERM with 7,466 MiB | 3.9 s, or 2.0 GB/s | 0 | 12; 7.4 ms |
| The owner of 7,812 MiB fills 6 GiB at 500 MB/s | 12.8 s, at the pace of the fill | **186,560** by the borrower, or 0.17%, and 0 by the owner | 5.2; 5.4 ms |

After the first two, the item count was within 2 of the expected one, from samples under load, and no probe missed.

The third misses the target of no loss. The lender of the second step had restarted a few seconds before, and had lent only 3,405 MiB at the end, while the other three were nearly full.
The item count fell by the evictions, and 0.12% of the probe's gets missed or failed, but a later scan of every 499th loaded key hit 100.000%.

### The cause of that loss

A quarter of the size reproduced it: 1 GiB local, five lenders of 2 GiB and 27.5 million items. An eighth did not, in one run. Two runs evicted 55,886 and 17,217 items, with no refused request and no expired notice.
A log of each eviction and of each return under notice showed the cause.

The remote tier was 7 slots short of its reserve of 12, and 19 free local slots stood in for them. The cache reported the 19 as free, and the deficit as 0. So the market returned 14 noticed pages as not needed,
which left it a margin of 5, and the cache evicted to restore its reserve. That reserve is 1/512 of the tier, so it exceeds the margin only above about 2.5 GiB of remote memory.
The report now subtracts the deficit from the free local pages. Three further runs at a quarter of the size evicted nothing. The full size was not run again.

Wrong guesses: that the restarted lender was slow while it populated its pool, or was avoided as congested. The restart had no part in it. The scan probably missed the loss since every earlier scan had read the same keys, and read items are evicted last.
