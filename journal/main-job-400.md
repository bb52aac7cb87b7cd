# The main job on 400 machines, at 18fdf52f

The questions: with [drains](overloaded-borrower.md), uploads that no slow lender stops, and fewer lenders for each server, does run 1's fleet read at most 0.65 of trading off, with no failed get? Only the full size has a borrower
with 300 lenders to choose from, the market's scarcity among 500 buyers, and the slowest of 100 surging machines.

Measured on real processes, once, in about 220 core-hours. The fleet, the workload and the method are those of [50790213](#the-main-job-on-400-machines-at-50790213), below. Trading off ran afterwards on the same 100 surging machines.
**The hosts stole 5% to 9% of their CPU, against 9% to 14% then,** and 2% to 5% in the run without trading. So part of each gain is the hosts', and the bounds on latency are about half as high.

## Three commits

| | | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Database reads, millions | 813c450 | 34.4 | 11.1 | 12.2 | 11.4 | 120.8 | 50.4 | 168.1 | 408 |
| | 50790213 | 32.7 | 7.5 | 5.8 | 4.4 | 85.9 | 38.6 | 123 | 298 |
| | 18fdf52f | 32.5 | 7.4 | 5.7 | 3.8 | 84.4 | 37.6 | 119 | **291** |
| | Trading off | 52.8 | 23.1 | 22.9 | 22.5 | 105 | 55.6 | 145 | 427 |
| | The limit | 32.4 | 7.1 | 4.8 | 3.2 | 82.7 | 29.9 | 64.6 | 225 |
| Failed gets, millions | 813c450 | 1.8 | 3.1 | 5.3 | 5.8 | 44.7 | 8.6 | 79.5 | 149 |
| | 50790213 | 0 | 0 | 0 | 0 | 0 | 0 | 3.6 | 3.6 |
| | 18fdf52f | 0 | 0 | 0 | 0 | 0 | 0 | 0.009 | **0.009** |
| p99 of the median surging machine, ms | 813c450 | 32 | 37 | 323 | 145 | 2,450 | 1,020 | 2,250 | |
| | 50790213 | 19 | 20 | 25 | 25 | 49 | 39 | 289 | |
| | 18fdf52f | 13 | 15 | 22 | 18 | **38** | 30 | **129** | |
| | Its bound | 26 | 23 | 26 | 26 | 33 | 34 | 57 | |
| Of the 90% one | 813c450 | 2,060 | 2,850 | 3,050 | 3,120 | 6,780 | 3,460 | 2,920 | |
| | 50790213 | 100 | 95 | 91 | 123 | 149 | 104 | 1,393 | |
| | 18fdf52f | 47 | 40 | 46 | 62 | 68 | 54 | **182** | |
| | Its bound | 66 | 91 | 80 | 68 | 69 | 66 | 86 | |

## The targets, and their obstacles

| Target | Result | What stands in the way |
| --- | --- | --- |
| No failed get | **Missed:** 9,037 in `triple_load`, on one machine | It lost 39% of its CPU. Another lost 40% and failed none. Without trading, none failed at up to 47%. A starved borrower still spends [half a core more](overloaded-borrower.md#what-stands-in-the-way) than a local cache. |
| Reads at most 0.65 of trading off; the limit is 0.53 | **Missed:** 0.68, which is 13 million too many | `triple_load` has 54 of the 66 million above the limit: see below. |
| 90% of the optimum's gain before `triple_load` | Met: 90.6% | |
| p99 within its bound | **Missed** in `triple_load`, and by the median machine in `second_wave`. Met in the 11 other cases. | In `triple_load`, the workers run on 0.85 cores and wait for 0.98, and a request takes 31 ms on average. A drain starts only after 200 ms of late requests. Starting sooner costs reads. |
| No wrong value | Met, in 1.9 billion gets | |
| No double lease, and exact ownership | The final audit was exact on all 400 servers. | Ledgers and floors were not sampled during this run, nor was the time to exact ownership. [The large job](main-job-1000.md) has both. |

Of the excess in `triple_load`, about 28 million are [the division of memory](main-job-division.md). About 15 million are shedding, without which the reads would be 0.645. That is extrapolated: 8.3 million gets were shed, and a machine missed 1.03 million plus 1.85 for each.
A shed get costs more than its own read, since its item is filled at home and may be evicted there.

| Fifths of the surging machines, by shed gets | Shed, thousands | Misses, thousands | Uploads, MB/s | CPU stolen, % |
| --- | --- | --- | --- | --- |
| First | 31 | 1,075 | 90 | 7 |
| Third | 84 | 1,178 | 81 | 8 |
| Last | 145 | 1,311 | 56 | 15 |

So both open targets are limits of the surging machine's CPU: the server takes 1.40 cores, the tunnel and the kernel 1.08, the load 0.59, and the hosts 0.38. Fewer lenders did not lower the tunnel's share, which was 1.09. No machine's uploads stalled: the least were 18 MB/s, under shedding.

## The report of 18fdf52f

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 349M | 155M | 155M | 155M | 349M | 212M | 460M | 1.84G |
| Database reads | 32.5M | 7.44M | 5.74M | 3.83M | 84.4M | 37.6M | 119M | 291M |
| Of these, on surging machines | 32.3M | 7.37M | 5.68M | 3.78M | 84.3M | 33.5M | 119M | 286M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 9.04k | 9.04k |
| Database reads with trading off | 52.8M | 23.1M | 22.9M | 22.5M | 105M | 55.6M | 145M | 427M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 32.4M | 7.11M | 4.77M | 3.24M | 82.7M | 29.9M | 64.6M | 225M |
| Not counted: failed gets of paused servers | 0 | 0 | 3.06M | 0 | 0 | 0 | 0 | 3.06M |

| Database reads by kind of tenant | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| busy | 99.7k | 32.4k | 27.2k | 22.3k | 37.7k | 15.1k | 12k | 246k |
| checkout | 26.2k | 4.01k | 2.22k | 1.22k | 1.09k | 4.09M | 243k | 4.36M |
| cold | 111k | 39.6k | 34.5k | 29.8k | 53.8k | 23.7k | 20.2k | 313k |
| storefront | 32.3M | 7.37M | 5.68M | 3.78M | 84.3M | 33.5M | 119M | 286M |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 2.02 / 38.3 | 3.83 / 65.5 | 4.26 / 57.1 | 4.52 / 44.6 | 3.83 / 60.3 | 4.92 / 48.8 | 27.5 / 203 |
| With trading off | 0.25 / 5.44 | 0.25 / 5.57 | 0.25 / 5.70 | 0.26 / 4.78 | 0.26 / 4.65 | 0.26 / 3.24 | 0.36 / 5.18 |
| p99 of half / 90% / the last of them | 13.2 / 46.7 / 199 | 15.3 / 40.4 / 331 | 21.8 / 45.6 / 224 | 18.1 / 62.4 / 220 | 38.3 / 68.2 / 440 | 29.6 / 54.0 / 191 | 129 / 182 / 1963 |
| Their remote reads: mean | 3.31 | 3.34 | 3.19 | 3.25 | 3.89 | 3.99 | 6.83 |
| Their bare round trip: p50 / p99 | 2.39 / 19.7 | 2.39 / 29.1 | 2.46 / 27.0 | 2.52 / 22.8 | 2.59 / 22.3 | 2.65 / 22.8 | 4.39 / 30.7 |
| Gets of other machines: p50 / p99 | 0.32 / 5.05 | 0.38 / 5.18 | 0.41 / 5.57 | 0.41 / 5.57 | 0.37 / 6.62 | 0.38 / 6.23 | 0.41 / 5.31 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 10.5 | 15.3 | 16.0 | 16.5 | 14.3 | 16.5 | 19.8 |
| % executing | 5.98 | 3.96 | 3.67 | 3.47 | 4.70 | 3.83 | 4.96 |
| % free_slot | 0.00 | 0 | 0 | 0 | 1.74 | 0.07 | 0.73 |
| % pending_write | 0.01 | 0.00 | 0.01 | 0.00 | 0.05 | 0.02 | 1.44 |
| % remote_read | 71.2 | 78.5 | 79.4 | 80.0 | 69.6 | 75.6 | 49.4 |
| % worker_queue | 22.8 | 17.5 | 17.0 | 16.5 | 23.9 | 20.5 | 43.4 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 39.6 / 7.20 / 0.00 | 33.4 / 6.02 / 0.00 | 33.5 / 5.18 / 0.00 | 33.3 / 5.23 / 0.00 | 29.7 / 4.89 / 0.00 | 29.4 / 5.05 / 0.00 | 13.3 / 9.48 / 0.00 |
| Cores of the server / the load / the rest | 0.95 / 0.52 / 0.61 | 0.99 / 0.46 / 0.91 | 1.00 / 0.44 / 0.96 | 0.98 / 0.43 / 1.00 | 1.15 / 0.48 / 0.95 | 1.11 / 0.46 / 1.02 | 1.40 / 0.59 / 1.08 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.08 |
| Cores running / runnable: admin | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.02 |
| Cores running / runnable: control | 0.03 / 0.03 | 0.03 / 0.04 | 0.04 / 0.04 | 0.04 / 0.04 | 0.05 / 0.06 | 0.05 / 0.06 | 0.08 / 0.14 |
| Cores running / runnable: maintenance | 0.07 / 0.10 | 0.06 / 0.09 | 0.06 / 0.09 | 0.05 / 0.08 | 0.20 / 0.23 | 0.15 / 0.23 | 0.31 / 0.53 |
| Cores running / runnable: page-transfers | 0.05 / 0.09 | 0.03 / 0.07 | 0.03 / 0.07 | 0.03 / 0.07 | 0.11 / 0.23 | 0.09 / 0.21 | 0.15 / 0.49 |
| Cores running / runnable: worker | 0.78 / 0.52 | 0.85 / 0.68 | 0.85 / 0.70 | 0.85 / 0.70 | 0.77 / 0.80 | 0.80 / 0.82 | 0.85 / 0.98 |
| Tenants' peer traffic sent / received, MB/s | 24.2 / 14.4 | 11.2 / 21.6 | 10.9 / 24.7 | 9.70 / 28.2 | 56.5 / 32.3 | 38.3 / 28.6 | 77.5 / 46.8 |
| Borrowers' reads / writes, MB/s | 0.00 / 0.00 | 0.00 / 0 | 0.00 / 0 | 0.00 / 0 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 |
| Control / gossip traffic sent, kB/s | 6.51 / 4.29 | 7.44 / 4.25 | 8.18 / 5.42 | 8.30 / 5.42 | 8.12 / 4.55 | 8.87 / 4.47 | 7.80 / 4.53 |
| Thousand gets/s | 54.2 | 54.3 | 54.2 | 54.2 | 54.2 | 54.3 | 153 |
| Machines with failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 1.00 |

| Other machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 63.6 / 5.66 / 0.01 | 53.4 / 6.18 / 0.01 | 50.3 / 6.14 / 0.01 | 49.8 / 5.99 / 0.01 | 53.7 / 5.64 / 0.01 | 49.1 / 5.36 / 0.00 | 45.4 / 4.66 / 0.01 |
| Cores of the server / the load / the rest | 0.15 / 0.08 / 0.38 | 0.18 / 0.07 / 0.54 | 0.19 / 0.07 / 0.59 | 0.19 / 0.07 / 0.60 | 0.18 / 0.07 / 0.55 | 0.21 / 0.09 / 0.61 | 0.22 / 0.08 / 0.68 |
| Cores running / runnable: acceptor | 0.01 / 0.02 | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.04 |
| Cores running / runnable: admin | 0.01 / 0.00 | 0.01 / 0.00 | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 |
| Cores running / runnable: control | 0.02 / 0.01 | 0.02 / 0.01 | 0.02 / 0.02 | 0.02 / 0.01 | 0.02 / 0.01 | 0.02 / 0.02 | 0.02 / 0.02 |
| Cores running / runnable: page-reads | 0.05 / 0.05 | 0.09 / 0.10 | 0.10 / 0.11 | 0.10 / 0.12 | 0.06 / 0.08 | 0.08 / 0.12 | 0.09 / 0.14 |
| Cores running / runnable: page-transfers | 0.01 / 0.02 | 0.01 / 0.01 | 0.01 / 0.02 | 0.01 / 0.01 | 0.03 / 0.05 | 0.02 / 0.05 | 0.04 / 0.10 |
| Cores running / runnable: worker | 0.06 / 0.05 | 0.05 / 0.07 | 0.05 / 0.08 | 0.05 / 0.08 | 0.05 / 0.07 | 0.07 / 0.11 | 0.06 / 0.12 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0.00 / 0.00 | 0.00 / 0.00 |
| Borrowers' reads / writes, MB/s | 5.02 / 8.16 | 7.42 / 3.79 | 8.82 / 3.89 | 9.88 / 2.18 | 11.0 / 18.9 | 9.65 / 12.8 | 15.7 / 25.9 |
| Control / gossip traffic sent, kB/s | 1.35 / 4.10 | 1.11 / 4.04 | 1.27 / 5.24 | 1.05 / 5.20 | 0.97 / 4.34 | 1.15 / 4.26 | 1.14 / 4.38 |
| Thousand gets/s | 8.33 | 8.34 | 8.32 | 8.33 | 8.33 | 10.9 | 10.9 |
| Machines with failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 110 / 19.1 | 191 / 18.6 | 145 / 23.3 | 136 / 23.3 | 153 / 41.4 | 118 / 31.7 | 998 / 131 |
| A slower machine: CPU stolen, % | 23.7 / 5.34 | 31.3 / 3.16 | 24.7 / 2.95 | 21.5 / 3.39 | 16.9 / 3.55 | 21.1 / 3.25 | 21.1 / 8.19 |
| CPU idle, % | 29.7 / 40.7 | 21.0 / 34.8 | 23.2 / 34.7 | 25.8 / 34.1 | 23.7 / 30.4 | 22.3 / 30.1 | 10.7 / 13.6 |
| More work: thousand gets/s | 54.2 / 54.2 | 54.3 / 54.3 | 54.2 / 54.3 | 54.3 / 54.2 | 54.3 / 54.2 | 54.4 / 54.3 | 153 / 153 |
| More work: thousand remote hits/s | 4.18 / 4.43 | 7.35 / 9.12 | 8.03 / 10.2 | 9.62 / 11.1 | 5.09 / 5.90 | 7.25 / 8.33 | 9.33 / 17.1 |
| A fault: lost probes, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 7.58 / 2.92 | 12.7 / 2.69 | 9.50 / 2.92 | 7.05 / 2.94 | 6.72 / 3.67 | 7.86 / 3.59 | 9.66 / 6.68 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | worker_queue / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 54.2 / 40.9 | 72.4 / 21.3 | 81.1 / 9.59 | 90.2 / 2.77 | 96.1 / 0.02 | 88.0 / 0.00 | 86.1 / 0.01 |
| Lease requests refused, % | 0.08 | 0.37 | 3.38 | 1.32 | 64.7 | 87.6 | 79.2 |
| Hits that were remote, % on surging machines | 9.36 | 17.7 | 19.4 | 20.9 | 16.4 | 20.1 | 15.5 |
| % of misses: evicted | 0.02 | 0.18 | 0.30 | 0.54 | 1.73 | 24.6 | 54.2 |
| % of misses: lender_lost | 0 | 0 | 5.57 | 8.31 | 0.00 | 0 | 0.00 |
| % of misses: recalled | 0 | 0 | 0.00 | 0.01 | 0.00 | 0.11 | 0.14 |
| % of misses: unavailable | 0.31 | 4.27 | 11.0 | 6.37 | 0.19 | 0.48 | 7.20 |
| % of misses: unknown | 99.7 | 95.5 | 83.1 | 84.8 | 98.1 | 74.8 | 38.5 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 1.08 / 1.40 / 2.02 |
| First remote page, s into the surge | 6.25 / 6.50 / 6.50 |
| Half of its peak of remote memory, s into the surge | 40.5 / 51.2 / 92.8 |
| Peak RSS of the server, MiB | 944 / 1091 / 1103 |

# The main job on 400 machines, at 50790213

The questions: does run 1's fleet, unchanged from 813c450's, now read at most 0.65 of trading off with no failed get, and what is its largest wait? Only the full size has a borrower with
300 lenders to choose from, the market's scarcity among 500 buyers, and the slowest of 100 surging machines. Afterwards, groups of 16 of the same machines answer whether replicas hide the loss of a lender or a rack on real links.

Measured on real processes, once. The fleet, the workload and the method are those of [813c450](main-job-813c450.md), with default settings, so with replicas. Trading off ran afterwards on the same
100 surging machines. The hosts stole 9% to 14% of their CPU, as they did then. The two runs took 220 core-hours, after [a rehearsal on 32 machines](main-job-runs.md#32-machines-why-gets-fail-in-triple_load).

## Against 813c450

| | | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Database reads, millions | 813c450 | 34.4 | 11.1 | 12.2 | 11.4 | 120.8 | 50.4 | 168.1 | 408 |
| | 50790213 | 32.7 | 7.5 | 5.8 | 4.4 | 85.9 | 38.6 | 123 | **298** |
| | Trading off, in both | 52.8 | 23.2 | 22.9 | 22.6 | 105 | 55.6 | 145 | 427 |
| | The limit | 32.4 | 7.1 | 4.8 | 3.2 | 82.7 | 29.9 | 64.6 | 225 |
| Failed gets, millions | 813c450 | 1.8 | 3.1 | 5.3 | 5.8 | 44.7 | 8.6 | 79.5 | 149 |
| | 50790213 | 0 | 0 | 0 | 0 | 0 | 0 | 3.6 | **3.6** |
| Surging machines with failed gets | 813c450 | 18 | 20 | 32 | 31 | 81 | 44 | 99 | |
| | 50790213 | 0 | 0 | 0 | 0 | 0 | 0 | 7 | |
| p99 of the median one, ms | 813c450 | 32 | 37 | 323 | 145 | 2,450 | 1,020 | 2,250 | |
| | 50790213 | 19 | 20 | 25 | 25 | 48.8 | 39 | **289** | |
| | Its bound | 46 | 44 | 40 | 46 | 49.2 | 46 | 68 | |
| Of the 90% one | 813c450 | 2,060 | 2,850 | 3,050 | 3,120 | 6,780 | 3,460 | 2,920 | |
| | 50790213 | 100 | 95 | 91 | 123 | **149** | 104 | **1,393** | |
| | Its bound | 120 | 129 | 114 | 129 | 129 | 132 | 164 | |

A bound is twice the sum of two p99s at the same rank of machines: that without trading, and that of the bare round trip.

| Target | Result |
| --- | --- |
| No failed get | **Missed** in `triple_load`: 0.8% of its gets |
| Reads at most 0.65 of trading off; the limit is 0.53 | **Missed:** 0.70, from 0.96 |
| 90% of the optimum's gain before `triple_load` | **Missed:** 88% |
| p99 within its bound | Met before `triple_load`, except for the 90% machine in `second_wave`. **Missed** in `triple_load`. |
| No wrong value, double lease or broken floor | None in 1.9 billion gets and 5,166 snapshots of ledgers |
| Exact ownership within 30 s of the healing | An audit from 14 to 31 s after it found no violation among the 399 servers that it reached |

Six machines lost some of their links, so every audit was incomplete, and the report prints the last one as failed. That one reached 398 servers and listed no violation.

## What stands in the way

- **Failed gets: CPU.** Five of the seven machines had 28% to 60% of their CPU stolen, and the two that have 80% of the failures are among them. The other two lost 11%, and had 0.4 cores idle. Without trading, none failed, also
  at 69% of steal. So an overloaded server still falls below a local cache. It [sheds its remote gets](overloaded-connections.md#the-rule-for-clients-that-fill-their-misses), but goes on
  demoting: the surging machines sent 71 MB/s in that phase and received 43, and tunnel and kernel took 1.1 cores. Stopping uploads while a tenant's connections shed [did not end the failures](overload-and-demotion.md).
- **Reads: `triple_load` has 58 of the 73 million above the limit.** 9.9 million gets were shed and 3.6 million failed. The fifth of the machines that shed least, 25,000 each, missed 1.08 million each, and the fifth that shed most, 171,000,
  missed 1.28 million. So shedding costs about 0.03 of the 0.70, and much of it is on machines that would not have failed. About 28 million are [the division of memory](main-job-division.md), as on loopback.
- **The cleaner's budget [costs at most 0.03](overload-and-demotion.md).** In `triple_load`, a surging machine's live bytes fell from 1.88 to 1.73 GB while its borrowed bytes fell by 0.02. On 100 machines, 17f0424 read its segments back, and reached 0.64.
- **Before `triple_load`,** `donor_surge` has 8.7 of the 15 million above the limit, which there already takes the busy tenants' protected pages.
- **Latency: many lenders.** The median surging machine had 47 of them, and one had 87. Replies are in order, so each lender's pause delays every connection. Preferring the lenders of a server's other tenants was not tried.
- **The control thread** of a surging machine took 0.06 to 0.11 cores, against 0.05 to 0.23. That is no longer lease requests: it sent under 20 of them in the last 50 s.

## The loss of a lender or a rack, on 16 machines

`replicas.machine_benchmark` at 66c85df5, on fresh machines of 4 cores in 4 racks. Eight borrowers each read 2.3 GiB in a tenant of 1 GiB. Each row is one run, on other machines than its neighbors. The targets are
under 1% of misses in any second, and under 0.1% of lost items. A borrower is *complete* if its `rack_survival_share` was 1 before the fault.

| Load | Fault | Complete, of the survivors | Their worst second; items lost | The others' |
| --- | --- | --- | --- | --- |
| 32 clients, the fault 140 s after the start | A rack crashes | 3 of 6 | 0; none | 3% to 16%; 3% to 8% |
| | A rack is cut off | 5 of 6 | **1.0% to 2.8%**; none | 11%; 1% |
| | A rack crashes, with replicas off | | | 11%; 11% to 12% |
| 4 clients, 105 s | A rack crashes | 3 of 6 | Up to 0.2%; none | 6% to 11%; up to 9% |
| | A rack is cut off | 4 of 6 | Up to 0.1%; none | 6% to 10%; 6% to 9% |
| | A lender freezes | 7 of 8 | Up to 0.01%; none | 0; none |

Complete replicas lost no item. But 10 of 32 borrowers were not complete, with shares of 0.80 to 0.97. Those were the slowest machines, which probably had no spare CPU or link for the copies.
Why a cut-off rack cost over 1% in a second at the higher load is not measured. Four clients could not keep up with 20,000 gets/s at this round trip, so they acted as a closed loop of 2,000 to 22,000.

Three earlier attempts failed before the fault, since the benchmark's admin ports listened on loopback. `memtide reserve` then cannot confirm the leases at their lenders, and reports that the tenant
"has gained no idle memory", which is misleading.

## The report

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 349M | 155M | 155M | 155M | 349M | 212M | 460M | 1.84G |
| Database reads | 32.7M | 7.53M | 5.84M | 4.42M | 85.9M | 38.6M | 123M | 298M |
| Of these, on surging machines | 32.5M | 7.46M | 5.78M | 4.37M | 85.8M | 34.5M | 123M | 293M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 3.56M | 3.56M |
| Database reads with trading off | 52.8M | 23.2M | 22.9M | 22.6M | 105M | 55.6M | 145M | 427M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 32.4M | 7.11M | 4.77M | 3.24M | 82.7M | 29.9M | 64.6M | 225M |
| Not counted: failed gets of paused servers | 0 | 0 | 3.06M | 0 | 0 | 0 | 0 | 3.06M |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 2.39 / 68.2 | 4.52 / 95.4 | 4.92 / 87.0 | 5.31 / 97.5 | 4.10 / 114 | 5.57 / 82.8 | 41.4 / 2030 |
| With trading off | 0.23 / 13.2 | 0.23 / 13.0 | 0.23 / 15.3 | 0.24 / 15.3 | 0.25 / 13.2 | 0.24 / 13.0 | 0.34 / 29.6 |
| p99 of half / 90% / the last of them | 19.1 / 99.6 / 315 | 20.2 / 95.4 / 1862 | 25.4 / 91.2 / 1325 | 25.4 / 123 / 948 | 48.8 / 149 / 1158 | 39.3 / 104 / 390 | 289 / 1393 / 2315 |
| Their remote reads: mean | 4.54 | 4.22 | 4.24 | 4.51 | 4.63 | 4.89 | 7.92 |
| Their bare round trip: p50 / p99 | 2.79 / 28.6 | 2.92 / 32.8 | 2.92 / 31.7 | 3.11 / 34.1 | 2.98 / 32.2 | 3.05 / 31.2 | 5.70 / 37.2 |
| Gets of other machines: p50 / p99 | 0.32 / 8.52 | 0.37 / 7.54 | 0.37 / 7.27 | 0.38 / 7.80 | 0.35 / 9.04 | 0.36 / 10.6 | 0.41 / 11.1 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 11.1 | 15.9 | 16.5 | 16.9 | 14.1 | 16.6 | 19.7 |
| % executing | 5.14 | 3.47 | 3.29 | 3.12 | 4.32 | 3.48 | 5.20 |
| % free_slot | 0.00 | 0 | 0.00 | 0.00 | 2.20 | 0.10 | 2.66 |
| % pending_write | 0.07 | 0.02 | 0.01 | 0.02 | 0.11 | 0.05 | 1.82 |
| % remote_read | 73.0 | 80.4 | 80.7 | 81.3 | 71.7 | 78.7 | 47.8 |
| % worker_queue | 21.8 | 16.1 | 16.0 | 15.5 | 21.6 | 17.7 | 42.6 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 37.9 / 13.8 / 0.00 | 33.1 / 11.6 / 0.00 | 32.2 / 10.8 / 0.03 | 31.9 / 11.3 / 0.00 | 29.5 / 10.4 / 0.00 | 29.6 / 9.29 / 0.00 | 12.3 / 12.2 / 0.00 |
| Cores of the server / the load / the rest | 0.90 / 0.45 / 0.57 | 0.94 / 0.39 / 0.87 | 0.94 / 0.38 / 0.94 | 0.94 / 0.37 / 0.94 | 1.09 / 0.42 / 0.88 | 1.07 / 0.39 / 0.97 | 1.42 / 0.49 / 1.09 |
| Cores running / runnable: acceptor | 0.01 / 0.04 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.06 | 0.01 / 0.08 |
| Cores running / runnable: admin | 0.00 / 0.00 | 0.00 / 0.01 | 0.00 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 |
| Cores running / runnable: control | 0.06 / 0.05 | 0.06 / 0.07 | 0.06 / 0.08 | 0.07 / 0.08 | 0.08 / 0.10 | 0.08 / 0.10 | 0.11 / 0.20 |
| Cores running / runnable: maintenance | 0.09 / 0.12 | 0.08 / 0.11 | 0.08 / 0.11 | 0.07 / 0.11 | 0.21 / 0.25 | 0.16 / 0.24 | 0.31 / 0.55 |
| Cores running / runnable: page-transfers | 0.06 / 0.12 | 0.04 / 0.11 | 0.04 / 0.10 | 0.04 / 0.11 | 0.12 / 0.26 | 0.10 / 0.25 | 0.16 / 0.52 |
| Cores running / runnable: worker | 0.68 / 0.54 | 0.76 / 0.70 | 0.76 / 0.73 | 0.75 / 0.73 | 0.67 / 0.80 | 0.71 / 0.82 | 0.82 / 1.00 |
| Tenants' peer traffic sent / received, MB/s | 23.0 / 14.3 | 11.4 / 21.7 | 10.8 / 24.5 | 9.89 / 27.4 | 51.0 / 30.0 | 34.4 / 27.2 | 71.3 / 42.9 |
| Borrowers' reads / writes, MB/s | 0.00 / 0.00 | 0.00 / 0 | 0.00 / 0 | 0.00 / 0 | 0.00 / 0.01 | 0.00 / 0.01 | 0.01 / 0.01 |

| Other machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 58.9 / 10.1 / 0.01 | 50.7 / 9.86 / 0.00 | 49.3 / 9.06 / 0.01 | 48.5 / 9.14 / 0.01 | 51.2 / 8.68 / 0.01 | 47.5 / 8.38 / 0.00 | 41.8 / 8.22 / 0.01 |
| Cores of the server / the load / the rest | 0.16 / 0.07 / 0.38 | 0.19 / 0.07 / 0.53 | 0.19 / 0.07 / 0.57 | 0.20 / 0.07 / 0.58 | 0.19 / 0.07 / 0.55 | 0.21 / 0.08 / 0.59 | 0.23 / 0.08 / 0.69 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.04 |
| Cores running / runnable: control | 0.03 / 0.02 | 0.03 / 0.02 | 0.03 / 0.02 | 0.03 / 0.03 | 0.03 / 0.03 | 0.03 / 0.03 | 0.03 / 0.04 |
| Cores running / runnable: page-reads | 0.05 / 0.07 | 0.09 / 0.11 | 0.09 / 0.12 | 0.10 / 0.13 | 0.06 / 0.09 | 0.08 / 0.13 | 0.08 / 0.17 |
| Cores running / runnable: page-transfers | 0.01 / 0.03 | 0.01 / 0.02 | 0.01 / 0.02 | 0.01 / 0.02 | 0.03 / 0.07 | 0.03 / 0.07 | 0.05 / 0.14 |
| Cores running / runnable: worker | 0.06 / 0.06 | 0.05 / 0.08 | 0.05 / 0.08 | 0.05 / 0.08 | 0.05 / 0.08 | 0.07 / 0.12 | 0.06 / 0.13 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0.00 / 0.00 | 0.00 / 0.00 |
| Borrowers' reads / writes, MB/s | 4.89 / 7.70 | 7.33 / 3.79 | 8.75 / 3.87 | 9.54 / 2.19 | 10.3 / 17.2 | 9.20 / 11.5 | 14.4 / 23.9 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 174 / 43.5 | 407 / 42.5 | 357 / 39.3 | 298 / 44.6 | 491 / 64.5 | 199 / 48.8 | 2181 / 814 |
| A slower machine: CPU stolen, % | 32.5 / 11.8 | 31.8 / 9.31 | 31.7 / 8.51 | 34.1 / 8.79 | 30.9 / 8.13 | 29.6 / 7.03 | 27.3 / 10.6 |
| CPU idle, % | 26.1 / 39.2 | 19.8 / 34.5 | 20.1 / 33.5 | 18.0 / 33.4 | 17.6 / 30.8 | 20.0 / 30.7 | 9.18 / 12.6 |
| More work: thousand gets/s | 54.2 / 54.2 | 54.3 / 54.3 | 54.2 / 54.2 | 54.3 / 54.2 | 54.2 / 54.2 | 54.3 / 54.3 | 153 / 153 |
| More work: thousand remote hits/s | 3.77 / 4.41 | 7.07 / 9.08 | 8.02 / 10.1 | 7.34 / 11.0 | 3.91 / 5.60 | 5.78 / 8.17 | 8.24 / 16.0 |
| A fault: lost probes, % | 0.08 / 1.28 | 0 / 0.47 | 0 / 0.45 | 0 / 0.44 | 0 / 0.32 | 0 / 0.39 | 0 / 0.42 |
| Waiting for others: remote read, ms | 11.2 / 3.98 | 12.4 / 3.69 | 13.1 / 3.63 | 13.5 / 3.83 | 10.6 / 4.36 | 11.0 / 4.44 | 11.6 / 7.72 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | worker_queue / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 55.3 / 34.1 | 71.7 / 18.9 | 81.9 / 10.5 | 91.7 / 0.72 | 96.7 / 0.08 | 88.5 / 0.10 | 86.8 / 0.01 |
| Lease requests refused, % | 0.76 | 0.75 | 5.09 | 7.71 | 44.0 | 80.2 | 55.1 |
| Hits that were remote, % on surging machines | 9.25 | 17.6 | 19.3 | 20.4 | 15.5 | 19.6 | 14.8 |
| % of misses: evicted | 0.01 | 0.20 | 0.75 | 1.77 | 2.98 | 25.4 | 53.1 |
| % of misses: lender_lost | 0 | 0 | 6.25 | 7.79 | 0.00 | 0 | 0.00 |
| % of misses: recalled | 0 | 0 | 0.01 | 0.03 | 0.00 | 0.23 | 0.17 |
| % of misses: unavailable | 1.01 | 5.30 | 11.3 | 16.1 | 0.57 | 1.28 | 8.64 |
| % of misses: unknown | 99.0 | 94.5 | 81.7 | 74.3 | 96.4 | 73.1 | 38.1 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 1.16 / 1.49 / 2.05 |
| First remote page, s into the surge | 6.25 / 6.50 / 7.00 |
| Half of its peak of remote memory, s into the surge | 39.5 / 47.0 / 65.8 |
| Peak RSS of the server, MiB | 946 / 1096 / 1115 |
