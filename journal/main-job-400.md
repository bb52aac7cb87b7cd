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
