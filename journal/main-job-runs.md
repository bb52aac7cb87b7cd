# The main job after the collapse of 813c450

These are the runs on 4 to 100 machines that led to [the one on 400](main-job-400.md). On 100 machines, [17f0424](#100-machines-17f0424) read 0.64 of what trading off reads, and 2.3 million gets timed out.

## The questions

[The run of 813c450](main-job-813c450.md) collapsed on real links, although every benchmark on loopback passed. The fixes were
developed on an emulated link, which has neither real hosts' steal time nor tunnels that compete with the server for its cores.

1. On 4 machines, the smallest fleet on which the collapse repeats: do the fixes end it on real links, and what is the largest wait then?
2. On 100 machines, where each borrower has dozens of lenders of unequal speed and five of them pause together: does any get of a
   running server fail, and are the database reads at most 0.80 of those without trading on the same machines? The limit is 0.53.

The instruments are `memtide-bench main-job`, `machine` and `report`; [docs/scale.md](../docs/scale.md) explains the method and the rows.
The workload has the fingerprint of the one that 813c450 ran, which a test pins. All figures are measured on real processes, and each run
was made once, on freshly started virtual machines. Their tunnels use the machines' own cores, and their processors differ by up to a factor of 2.

## 4 machines, 9da4b12

It has the wait rules, the cutoff of each tier and the new pacer. The collapse is gone: no get of a running server failed, no value was
wrong, and the audit was exact. There was no control run. The reads, 2.62 million, are 0.61 of a hundredth of those of 400 machines without
trading (extrapolated).

| | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 0.36 / 8.78 | 1.85 / 17.0 | 1.59 / 14.8 | 1.65 / 18.6 | 1.69 / 25.4 | 2.13 / 14.3 | 15.3 / 63.4 |
| Their remote reads: mean | 1.55 | 1.81 | 1.49 | 1.46 | 1.97 | 1.64 | 3.24 |
| Their bare round trip: p50 / p99 | 1.46 / 7.93 | 1.46 / 5.44 | 1.49 / 5.83 | 1.36 / 6.09 | 1.52 / 7.67 | 1.29 / 4.92 | 1.72 / 10.9 |
| % executing | 6.61 | 3.81 | 4.34 | 4.18 | 5.18 | 4.38 | 4.26 |
| % free_slot | 0 | 0.00 | 0 | 0 | 0.04 | 0.01 | 1.14 |
| % remote_read | 78.1 | 85.6 | 82.4 | 83.2 | 72.5 | 77.6 | 59.7 |
| % worker_queue | 15.3 | 10.6 | 13.2 | 12.6 | 22.3 | 18.0 | 34.7 |
| CPU idle / stolen / waiting for disk, % | 60.3 / 2.74 / 0.01 | 49.2 / 6.18 / 0 | 46.2 / 7.98 / 0.01 | 45.8 / 7.38 / 0.01 | 35.7 / 11.4 / 0.01 | 38.8 / 3.46 / 0 | 17.2 / 6.05 / 0.01 |

A remote read took as long as a bare round trip. In a profile of `triple_load`, the searches for garbage (`find_remote_garbage`,
`find_local_garbage` and their callees) were 6.5% of the surging machine, or two thirds of its maintenance thread.

Wrong guess: that 4 machines would show every failure of 100, as they did for 813c450. With 3 lenders and 6% of steal, a round of remote
reads is short. With 75 lenders and 12% of steal, it is not.

## 100 machines, 1b62471

The reads met their bound, but gets failed on 12 of the 25 surging machines in `triple_load`. All 20 connections of each were busy all the
time, two thirds of it in remote reads, while 17% of the CPU time was idle. A connection has one round of remote reads in flight, which
waits for the slowest of its lenders, and the bare round trip's p99 was 35 ms. A round covered at most 128 KiB of input. With 2,000 fills a
second on a connection, that is 28 ms of its traffic, so the backlog in the socket grew until the client's timeout.

100 of 100 machines have results; 25 surged, and 5 were paused.
Database reads relative to trading off: 0.667. The limit: 0.526.
Failed gets of running servers: 2205571. Wrong values: 0 in 479276440 gets. Audit: exact.

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 87.3M | 38.8M | 38.8M | 38.8M | 87.2M | 53M | 115M | 459M |
| Database reads | 8.13M | 1.88M | 1.58M | 1.18M | 21.4M | 9.41M | 27.6M | 71.2M |
| Of these, on surging machines | 8.07M | 1.86M | 1.57M | 1.17M | 21.4M | 8.38M | 27.5M | 70M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 2.21M | 2.21M |
| Database reads with trading off | 13.2M | 5.79M | 5.72M | 5.64M | 26.2M | 13.9M | 36.3M | 107M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 8.1M | 1.78M | 1.19M | 811k | 20.7M | 7.47M | 16.1M | 56.2M |
| Not counted: failed gets of paused servers | 0 | 0 | 760k | 0 | 0 | 0 | 0 | 760k |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 2.33 / 66.6 | 5.96 / 93.3 | 5.57 / 70.3 | 5.83 / 80.7 | 4.16 / 74.4 | 10.6 / 106 | 145 / 2064 |
| With trading off | 0.25 / 12.2 | 0.25 / 15.6 | 0.24 / 17.6 | 0.23 / 16.6 | 0.23 / 13.8 | 0.26 / 11.4 | 0.31 / 18.1 |
| p99 of half / 90% / the last of them | 27.5 / 102 / 136 | 43.5 / 153 / 208 | 41.4 / 99.6 / 166 | 43.5 / 114 / 145 | 45.6 / 108 / 133 | 63.4 / 149 / 182 | 1896 / 2097 / 2131 |
| Their remote reads: mean | 4.24 | 5.67 | 4.67 | 3.77 | 4.13 | 6.38 | 7.73 |
| Their bare round trip: p50 / p99 | 3.38 / 32.8 | 3.96 / 36.2 | 3.57 / 30.1 | 3.44 / 29.1 | 3.24 / 32.8 | 4.39 / 38.3 | 5.83 / 35.1 |
| Gets of other machines: p50 / p99 | 0.31 / 15.9 | 0.38 / 13.0 | 0.32 / 10.1 | 0.32 / 10.4 | 0.34 / 14.8 | 0.35 / 13.5 | 0.36 / 13.2 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 10.4 | 16.4 | 16.2 | 16.6 | 14.0 | 18.2 | 20.3 |
| % executing | 4.77 | 2.81 | 2.91 | 2.81 | 3.85 | 2.70 | 4.48 |
| % free_slot | 0.00 | 0.00 | 0.04 | 0.01 | 0.11 | 0.05 | 1.10 |
| % pending_write | 0.06 | 0.19 | 0.05 | 0.08 | 0.07 | 0.11 | 0.37 |
| % remote_read | 78.9 | 87.6 | 87.0 | 87.4 | 81.0 | 86.5 | 65.9 |
| % remote_window | 0 | 0.00 | 0 | 0.00 | 0 | 0 | 0.10 |
| % worker_queue | 16.3 | 9.36 | 9.96 | 9.71 | 15.0 | 10.6 | 28.0 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 40.3 / 19.9 / 0.00 | 34.7 / 21.2 / 0.00 | 35.0 / 19.0 / 0.00 | 35.7 / 16.2 / 0.00 | 33.8 / 11.8 / 0.00 | 29.9 / 16.1 / 0.00 | 17.3 / 11.7 / 0.00 |
| Cores of the server / the load / the rest | 0.73 / 0.47 / 0.35 | 0.78 / 0.40 / 0.53 | 0.80 / 0.39 / 0.62 | 0.82 / 0.38 / 0.70 | 0.97 / 0.42 / 0.78 | 0.97 / 0.37 / 0.82 | 1.35 / 0.42 / 1.05 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.05 | 0.01 / 0.07 | 0.01 / 0.09 |
| Cores running / runnable: control | 0.03 / 0.03 | 0.05 / 0.06 | 0.06 / 0.07 | 0.08 / 0.08 | 0.09 / 0.09 | 0.10 / 0.12 | 0.14 / 0.24 |
| Cores running / runnable: maintenance | 0.05 / 0.07 | 0.06 / 0.11 | 0.07 / 0.13 | 0.06 / 0.11 | 0.18 / 0.22 | 0.17 / 0.26 | 0.31 / 0.50 |
| Cores running / runnable: page-transfers | 0.03 / 0.05 | 0.04 / 0.10 | 0.05 / 0.12 | 0.04 / 0.11 | 0.10 / 0.23 | 0.09 / 0.28 | 0.12 / 0.43 |
| Cores running / runnable: worker | 0.60 / 0.36 | 0.61 / 0.52 | 0.61 / 0.58 | 0.63 / 0.61 | 0.59 / 0.70 | 0.60 / 0.78 | 0.77 / 0.97 |
| Tenants' peer traffic sent / received, MB/s | 13.7 / 10.9 | 15.8 / 27.1 | 17.9 / 34.2 | 14.4 / 31.8 | 49.5 / 56.9 | 35.3 / 54.3 | 55.8 / 107 |
| Borrowers' reads / writes, MB/s | 0.00 / 0.00 | 0 / 0 | 0.01 / 0.14 | 0.10 / 0.03 | 0.23 / 0.23 | 0.27 / 0.18 | 0.41 / 0.17 |

| Other machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 62.9 / 15.4 / 0.01 | 53.7 / 18.4 / 0.01 | 57.8 / 11.7 / 0.01 | 56.5 / 10.9 / 0.01 | 53.0 / 13.8 / 0.01 | 48.3 / 14.1 / 0.01 | 44.7 / 11.6 / 0.01 |
| Cores of the server / the load / the rest | 0.13 / 0.08 / 0.22 | 0.16 / 0.08 / 0.31 | 0.16 / 0.07 / 0.37 | 0.17 / 0.07 / 0.40 | 0.17 / 0.07 / 0.42 | 0.20 / 0.08 / 0.46 | 0.22 / 0.08 / 0.57 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.05 |
| Cores running / runnable: control | 0.02 / 0.01 | 0.02 / 0.01 | 0.02 / 0.02 | 0.03 / 0.02 | 0.03 / 0.02 | 0.03 / 0.02 | 0.03 / 0.03 |
| Cores running / runnable: page-reads | 0.03 / 0.04 | 0.06 / 0.06 | 0.06 / 0.07 | 0.07 / 0.08 | 0.05 / 0.08 | 0.07 / 0.11 | 0.09 / 0.15 |
| Cores running / runnable: page-transfers | 0.01 / 0.01 | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.02 | 0.03 / 0.06 | 0.03 / 0.07 | 0.04 / 0.10 |
| Cores running / runnable: worker | 0.06 / 0.06 | 0.06 / 0.07 | 0.05 / 0.06 | 0.05 / 0.06 | 0.05 / 0.08 | 0.06 / 0.10 | 0.06 / 0.11 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Borrowers' reads / writes, MB/s | 3.73 / 4.66 | 8.79 / 5.11 | 12.1 / 6.34 | 10.8 / 4.00 | 18.9 / 16.5 | 17.9 / 11.8 | 35.0 / 18.5 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 131 / 34.1 | 195 / 66.6 | 131 / 57.1 | 133 / 56.1 | 125 / 60.3 | 166 / 80.7 | 2131 / 2064 |
| A slower machine: CPU stolen, % | 44.6 / 16.2 | 43.2 / 18.2 | 42.5 / 15.5 | 36.9 / 13.2 | 31.4 / 9.02 | 35.0 / 13.4 | 20.7 / 10.5 |
| A slower machine: load's CPU for a get, us | 7.47 / 8.86 | 6.59 / 7.53 | 6.35 / 7.26 | 6.28 / 7.11 | 6.94 / 7.82 | 6.41 / 6.88 | 2.37 / 2.81 |
| CPU idle, % | 24.7 / 42.7 | 19.6 / 36.8 | 23.7 / 36.6 | 24.9 / 37.3 | 25.1 / 35.1 | 22.5 / 30.9 | 18.3 / 17.2 |
| More work: thousand gets/s | 54.2 / 54.2 | 54.0 / 54.4 | 54.2 / 54.3 | 54.1 / 54.3 | 54.3 / 54.2 | 54.2 / 54.3 | 153 / 153 |
| More work: thousand remote hits/s | 4.25 / 4.37 | 7.90 / 8.96 | 9.37 / 9.40 | 10.0 / 10.4 | 4.46 / 5.62 | 7.02 / 8.99 | 19.8 / 24.2 |
| A fault: lost probes, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 12.2 / 3.31 | 12.8 / 4.88 | 10.1 / 3.86 | 13.0 / 3.36 | 8.32 / 3.69 | 13.7 / 5.65 | 11.1 / 7.41 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 13.5 / 8.46 | 18.1 / 0 | 18.2 / 1.83 | 20.9 / 0.19 | 23.9 / 0 | 22.6 / 0 | 22.0 / 0 |
| Lease requests refused, % | 0.61 | 15.7 | 61.3 | 55.3 | 69.9 | 81.8 | 84.0 |
| Hits that were remote, % on surging machines | 9.26 | 17.5 | 18.4 | 19.9 | 15.6 | 21.4 | 22.2 |
| % of misses: evicted | 0.10 | 0.27 | 8.69 | 16.5 | 3.10 | 21.7 | 52.6 |
| % of misses: lender_lost | 0 | 0 | 5.52 | 7.46 | 0.00 | 0 | 0 |
| % of misses: recalled | 0.00 | 0.10 | 0.92 | 1.06 | 0.03 | 1.32 | 1.97 |
| % of misses: unavailable | 0.20 | 4.74 | 9.00 | 6.11 | 0.34 | 2.01 | 1.73 |
| % of misses: unknown | 99.7 | 94.9 | 75.9 | 68.9 | 96.5 | 74.9 | 43.7 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 1.19 / 1.37 / 1.46 |
| First remote page, s into the surge | 6.50 / 6.50 / 6.75 |
| Half of its peak of remote memory, s into the surge | 41.5 / 51.8 / 72.0 |
| Peak RSS of the server, MiB | 936 / 1089 / 1095 |

## 100 machines, b0799b6

After a remote read, a connection now reads up to 1 MiB, and local items no longer count against a round. In `triple_load`, p50 fell from 145
to 63 ms, but gets still failed on 10 of the 25 machines. These are other machines than before, so the two runs do not isolate that change.

Wrong guess: that the size of a round was the only limit. The next is the client's: it keeps 2,048 requests of a tenant pending, about 54 ms of
traffic, and queues the others itself. A connection falls behind once a round, with its wait for a worker, takes longer than that. The two
workers ran on 0.79 core and waited for 0.98, while the tunnel and the kernel took 1.05 cores for 185 MB/s. Three machines whose host
stole 14% to 54% of the CPU time had 2.7 of the 3.1 million failed gets. That is no excuse: without trading, the worst of them lost 49% and failed no get.

This commit also ignores stale offers after many refusals. The refused share of lease requests was 58% to 79% from `rack_loss` on, against 55% to 84%, and the control
thread took 0.07 to 0.11 core, against 0.06 to 0.14. The fleet borrowed less from `second_wave` on: 19 to 21 GiB, against 22 to 24. The hosts
also stole more in this run, so the cause is unknown.

100 of 100 machines have results; 25 surged, and 5 were paused.
Database reads relative to trading off: 0.689. The limit: 0.526.
Failed gets of running servers: 3112255. Wrong values: 0 in 479276440 gets. Audit: exact.

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 87.3M | 38.8M | 38.8M | 38.8M | 87.2M | 53M | 115M | 459M |
| Database reads | 8.13M | 1.85M | 1.72M | 1.66M | 21.8M | 9.78M | 28.7M | 73.6M |
| Of these, on surging machines | 8.07M | 1.84M | 1.71M | 1.64M | 21.8M | 8.75M | 28.6M | 72.3M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 3.11M | 3.11M |
| Database reads with trading off | 13.2M | 5.79M | 5.72M | 5.64M | 26.2M | 13.9M | 36.3M | 107M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 8.1M | 1.78M | 1.19M | 811k | 20.7M | 7.47M | 16.1M | 56.2M |
| Not counted: failed gets of paused servers | 0 | 0 | 759k | 0 | 0 | 0 | 0 | 759k |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 2.20 / 80.7 | 4.16 / 108 | 7.27 / 141 | 9.04 / 170 | 5.31 / 182 | 6.36 / 141 | 63.4 / 2097 |
| With trading off | 0.27 / 11.7 | 0.25 / 9.83 | 0.25 / 13.8 | 0.25 / 12.7 | 0.24 / 12.5 | 0.25 / 11.7 | 0.31 / 18.6 |
| p99 of half / 90% / the last of them | 19.7 / 145 / 208 | 24.4 / 91.2 / 241 | 47.7 / 174 / 373 | 55.1 / 241 / 474 | 47.7 / 203 / 432 | 40.4 / 199 / 390 | 1426 / 2131 / 2248 |
| Their remote reads: mean | 4.27 | 4.45 | 6.90 | 7.67 | 4.88 | 4.89 | 7.08 |
| Their bare round trip: p50 / p99 | 2.98 / 31.7 | 2.92 / 34.1 | 4.26 / 42.5 | 4.52 / 41.4 | 3.96 / 42.5 | 3.38 / 38.3 | 5.18 / 37.2 |
| Gets of other machines: p50 / p99 | 0.33 / 14.3 | 0.37 / 15.3 | 0.40 / 16.1 | 0.41 / 15.3 | 0.43 / 18.6 | 0.43 / 19.1 | 0.48 / 19.7 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 10.4 | 15.1 | 16.9 | 17.5 | 14.5 | 16.7 | 20.3 |
| % executing | 5.06 | 3.47 | 3.02 | 2.87 | 3.99 | 3.36 | 4.83 |
| % free_slot | 0.00 | 0.00 | 0.11 | 0.09 | 0.23 | 0.06 | 1.44 |
| % pending_write | 0.12 | 0.03 | 0.26 | 0.16 | 0.17 | 0.02 | 0.43 |
| % remote_read | 77.6 | 85.1 | 85.5 | 85.7 | 78.7 | 82.9 | 61.2 |
| % worker_queue | 17.2 | 11.4 | 11.1 | 11.2 | 17.0 | 13.7 | 32.1 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 41.1 / 16.9 / 0.00 | 36.6 / 15.0 / 0.00 | 31.9 / 21.4 / 0.00 | 30.4 / 22.8 / 0.00 | 29.3 / 16.7 / 0.00 | 31.0 / 11.8 / 0.00 | 15.6 / 11.3 / 0.00 |
| Cores of the server / the load / the rest | 0.77 / 0.49 / 0.36 | 0.83 / 0.43 / 0.60 | 0.85 / 0.40 / 0.57 | 0.86 / 0.39 / 0.58 | 1.01 / 0.43 / 0.68 | 0.99 / 0.41 / 0.85 | 1.37 / 0.47 / 1.05 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.06 | 0.01 / 0.06 | 0.01 / 0.06 | 0.01 / 0.06 | 0.01 / 0.08 |
| Cores running / runnable: control | 0.03 / 0.03 | 0.05 / 0.05 | 0.07 / 0.09 | 0.07 / 0.10 | 0.08 / 0.11 | 0.07 / 0.09 | 0.11 / 0.22 |
| Cores running / runnable: maintenance | 0.06 / 0.08 | 0.06 / 0.10 | 0.09 / 0.16 | 0.09 / 0.18 | 0.21 / 0.26 | 0.18 / 0.25 | 0.34 / 0.49 |
| Cores running / runnable: page-transfers | 0.03 / 0.06 | 0.04 / 0.08 | 0.05 / 0.15 | 0.06 / 0.17 | 0.10 / 0.26 | 0.09 / 0.25 | 0.12 / 0.45 |
| Cores running / runnable: worker | 0.64 / 0.38 | 0.68 / 0.53 | 0.63 / 0.61 | 0.63 / 0.65 | 0.61 / 0.74 | 0.64 / 0.77 | 0.79 / 0.98 |
| Tenants' peer traffic sent / received, MB/s | 13.8 / 10.9 | 14.0 / 25.3 | 16.1 / 32.5 | 15.8 / 34.5 | 45.2 / 53.2 | 41.5 / 59.8 | 68.5 / 116 |
| Borrowers' reads / writes, MB/s | 0 / 0 | 0 / 0 | 0.01 / 0.03 | 0.03 / 0.05 | 0.12 / 0.12 | 0.18 / 0.14 | 0.27 / 0.17 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 187 / 43.5 | 203 / 40.4 | 273 / 93.3 | 407 / 89.1 | 390 / 72.4 | 281 / 68.2 | 2181 / 2030 |
| A slower machine: CPU stolen, % | 38.6 / 13.9 | 48.6 / 10.2 | 49.4 / 17.5 | 49.1 / 19.2 | 48.1 / 12.4 | 43.0 / 7.50 | 28.3 / 8.92 |
| A slower machine: load's CPU for a get, us | 7.81 / 9.23 | 6.49 / 8.21 | 6.41 / 7.52 | 6.31 / 7.34 | 6.65 / 8.18 | 6.52 / 7.77 | 2.56 / 3.15 |
| CPU idle, % | 24.9 / 43.3 | 17.0 / 39.3 | 15.4 / 34.2 | 15.9 / 32.4 | 13.3 / 31.5 | 15.2 / 33.2 | 12.1 / 16.0 |
| More work: thousand gets/s | 54.3 / 54.2 | 54.4 / 54.3 | 54.3 / 54.3 | 54.5 / 54.3 | 54.2 / 54.2 | 54.1 / 54.3 | 154 / 153 |
| More work: thousand remote hits/s | 4.29 / 4.36 | 7.97 / 9.01 | 8.49 / 9.17 | 8.43 / 9.25 | 3.07 / 5.32 | 5.98 / 8.21 | 15.1 / 23.1 |
| A fault: lost probes, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 10.6 / 3.62 | 16.8 / 2.79 | 15.7 / 5.56 | 16.9 / 6.07 | 23.3 / 4.15 | 20.7 / 3.93 | 10.4 / 6.85 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 14.4 / 7.15 | 18.4 / 1.78 | 18.4 / 1.57 | 21.0 / 0 | 21.4 / 0.00 | 20.2 / 0.18 | 19.4 / 0 |
| Lease requests refused, % | 0.35 | 3.49 | 57.7 | 59.1 | 69.2 | 70.9 | 79.1 |
| Hits that were remote, % on surging machines | 9.25 | 17.5 | 17.9 | 17.9 | 14.5 | 19.7 | 21.1 |
| % of misses: evicted | 0.04 | 0.10 | 6.08 | 22.6 | 4.47 | 26.6 | 54.6 |
| % of misses: lender_lost | 0 | 0 | 7.81 | 7.82 | 0.01 | 0 | 0 |
| % of misses: recalled | 0 | 0.14 | 0.96 | 1.38 | 0.07 | 0.67 | 1.08 |
| % of misses: unavailable | 0.26 | 3.65 | 16.0 | 18.6 | 0.43 | 0.51 | 0.88 |
| % of misses: unknown | 99.7 | 96.1 | 69.2 | 49.6 | 95.0 | 72.2 | 43.4 |

## 100 machines, 17f0424

It adds the [shedding of a growing backlog](overloaded-connections.md), and several changes of the cleaner. These hosts stole much less than those of the
two runs before, 4% to 9% against 11% to 23%, so the better figures cannot be credited to the code. The reads met their bound of 0.80, and the aim of 0.65.
Gets failed on 6 of the 25 surging machines, again only in `triple_load`.

The job's duration is fixed, since its load is open-loop. So the limit counts database reads, and half, 90% and the last refer to the machines' p99 and to their milestones.

100 of 100 machines have results; 25 surged, and 5 were paused.
Database reads relative to trading off: 0.641. The limit: 0.526.
Failed gets of running servers: 2275517. Wrong values: 0 in 479276440 gets. Audit: exact.

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 87.3M | 38.8M | 38.8M | 38.8M | 87.2M | 53M | 115M | 459M |
| Database reads | 8.14M | 1.88M | 1.46M | 988k | 21.1M | 8.7M | 26.1M | 68.4M |
| Of these, on surging machines | 8.08M | 1.86M | 1.45M | 976k | 21.1M | 7.67M | 26.1M | 67.2M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 2.28M | 2.28M |
| Database reads with trading off | 13.2M | 5.79M | 5.72M | 5.64M | 26.2M | 13.9M | 36.3M | 107M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 8.1M | 1.78M | 1.19M | 811k | 20.7M | 7.47M | 16.1M | 56.2M |
| Not counted: failed gets of paused servers | 0 | 0 | 759k | 0 | 0 | 0 | 0 | 759k |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 1.59 / 37.2 | 3.44 / 104 | 3.64 / 34.1 | 3.83 / 29.1 | 4.03 / 54.0 | 6.36 / 66.6 | 61.3 / 2097 |
| With trading off | 0.26 / 3.96 | 0.26 / 3.11 | 0.26 / 2.39 | 0.25 / 5.83 | 0.26 / 6.75 | 0.26 / 10.1 | 0.34 / 10.1 |
| p99 of half / 90% / the last of them | 10.1 / 44.6 / 491 | 12.5 / 57.1 / 289 | 18.6 / 48.8 / 91.2 | 15.6 / 35.1 / 108 | 27.5 / 62.4 / 195 | 26.0 / 53.0 / 161 | 1191 / 2131 / 2181 |
| Their remote reads: mean | 3.03 | 3.37 | 2.79 | 2.82 | 3.72 | 4.00 | 7.89 |
| Their bare round trip: p50 / p99 | 2.33 / 17.6 | 2.39 / 35.1 | 2.39 / 15.3 | 2.33 / 13.0 | 2.72 / 20.2 | 2.98 / 21.8 | 5.70 / 30.1 |
| Gets of other machines: p50 / p99 | 0.27 / 2.79 | 0.29 / 2.79 | 0.32 / 3.51 | 0.32 / 4.39 | 0.32 / 3.70 | 0.34 / 4.10 | 0.37 / 6.88 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 9.23 | 14.3 | 14.8 | 15.5 | 14.0 | 17.6 | 20.3 |
| % executing | 6.40 | 4.26 | 4.12 | 3.84 | 4.87 | 3.56 | 4.89 |
| % free_slot | 0.00 | 0.00 | 0.00 | 0.00 | 0.08 | 0.05 | 1.93 |
| % pending_write | 0.00 | 0.01 | 0.01 | 0.00 | 0.01 | 0.00 | 1.22 |
| % remote_read | 75.3 | 81.9 | 81.5 | 82.7 | 72.5 | 78.4 | 55.6 |
| % worker_queue | 18.3 | 13.8 | 14.3 | 13.5 | 22.5 | 18.0 | 36.4 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 45.5 / 6.74 / 0.00 | 37.2 / 8.08 / 0.01 | 37.2 / 5.88 / 0.00 | 38.3 / 3.84 / 0.00 | 29.6 / 4.61 / 0.00 | 28.1 / 4.05 / 0.00 | 13.2 / 8.63 / 0 |
| Cores of the server / the load / the rest | 0.84 / 0.56 / 0.45 | 0.88 / 0.49 / 0.73 | 0.88 / 0.48 / 0.84 | 0.87 / 0.47 / 0.90 | 1.08 / 0.49 / 1.03 | 1.05 / 0.45 / 1.18 | 1.40 / 0.49 / 1.22 |
| Cores running / runnable: acceptor | 0.01 / 0.02 | 0.01 / 0.04 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.05 | 0.01 / 0.06 | 0.01 / 0.09 |
| Cores running / runnable: control | 0.02 / 0.02 | 0.03 / 0.03 | 0.03 / 0.03 | 0.03 / 0.03 | 0.05 / 0.07 | 0.04 / 0.07 | 0.11 / 0.25 |
| Cores running / runnable: maintenance | 0.05 / 0.05 | 0.05 / 0.07 | 0.05 / 0.07 | 0.04 / 0.05 | 0.22 / 0.26 | 0.19 / 0.28 | 0.36 / 0.51 |
| Cores running / runnable: page-transfers | 0.02 / 0.03 | 0.02 / 0.05 | 0.02 / 0.05 | 0.02 / 0.03 | 0.10 / 0.27 | 0.09 / 0.29 | 0.12 / 0.46 |
| Cores running / runnable: worker | 0.73 / 0.38 | 0.77 / 0.56 | 0.77 / 0.60 | 0.77 / 0.61 | 0.70 / 0.83 | 0.72 / 0.90 | 0.80 / 1.01 |
| Tenants' peer traffic sent / received, MB/s | 12.4 / 9.66 | 9.51 / 20.3 | 10.5 / 25.0 | 5.74 / 24.4 | 53.2 / 60.9 | 43.0 / 66.8 | 63.5 / 120 |
| Borrowers' reads / writes, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0.01 / 0.03 | 0.10 / 0.08 |

| Other machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 75.7 / 2.30 / 0.01 | 66.9 / 2.95 / 0.01 | 61.7 / 3.83 / 0.01 | 59.0 / 4.83 / 0.01 | 59.1 / 3.50 / 0.01 | 52.0 / 3.27 / 0.00 | 49.1 / 4.14 / 0.01 |
| Cores of the server / the load / the rest | 0.12 / 0.07 / 0.24 | 0.14 / 0.07 / 0.37 | 0.15 / 0.07 / 0.44 | 0.16 / 0.07 / 0.47 | 0.16 / 0.07 / 0.50 | 0.20 / 0.09 / 0.59 | 0.21 / 0.08 / 0.63 |
| Cores running / runnable: acceptor | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.02 | 0.01 / 0.02 | 0.01 / 0.02 | 0.01 / 0.03 |
| Cores running / runnable: control | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.02 / 0.01 | 0.01 / 0.01 | 0.02 / 0.02 |
| Cores running / runnable: page-reads | 0.03 / 0.03 | 0.06 / 0.05 | 0.07 / 0.06 | 0.08 / 0.07 | 0.06 / 0.06 | 0.08 / 0.10 | 0.08 / 0.12 |
| Cores running / runnable: page-transfers | 0.00 / 0.01 | 0.00 / 0.01 | 0.01 / 0.01 | 0.00 / 0.01 | 0.03 / 0.04 | 0.03 / 0.05 | 0.04 / 0.08 |
| Cores running / runnable: worker | 0.05 / 0.03 | 0.05 / 0.04 | 0.05 / 0.04 | 0.05 / 0.05 | 0.05 / 0.05 | 0.07 / 0.09 | 0.06 / 0.10 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Borrowers' reads / writes, MB/s | 3.18 / 4.12 | 6.70 / 3.11 | 8.93 / 3.74 | 8.58 / 1.79 | 20.5 / 17.7 | 22.5 / 14.3 | 40.0 / 21.2 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 266 / 15.3 | 233 / 18.1 | 70.3 / 21.2 | 74.4 / 18.1 | 133 / 30.7 | 129 / 31.2 | 2181 / 2030 |
| A slower machine: CPU stolen, % | 25.7 / 4.13 | 33.8 / 4.48 | 16.3 / 4.44 | 10.5 / 2.92 | 17.3 / 2.87 | 12.6 / 2.88 | 10.7 / 8.35 |
| CPU idle, % | 30.2 / 47.7 | 20.7 / 39.5 | 29.2 / 38.3 | 34.7 / 38.8 | 20.0 / 30.9 | 21.3 / 29.0 | 10.9 / 13.5 |
| More work: thousand gets/s | 54.3 / 54.2 | 54.3 / 54.3 | 54.3 / 54.3 | 54.2 / 54.3 | 54.2 / 54.2 | 54.2 / 54.3 | 153 / 153 |
| More work: thousand remote hits/s | 4.12 / 4.37 | 7.23 / 9.04 | 9.76 / 9.75 | 10.3 / 10.8 | 4.65 / 5.96 | 8.78 / 9.95 | 16.7 / 27.9 |
| A fault: lost probes, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 7.18 / 2.53 | 11.1 / 2.47 | 5.51 / 2.62 | 4.29 / 2.63 | 7.19 / 3.31 | 7.40 / 3.61 | 9.30 / 7.78 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | worker_queue / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 13.9 / 11.7 | 18.9 / 6.93 | 18.6 / 5.08 | 21.1 / 2.66 | 25.1 / 0 | 23.0 / 0.00 | 22.3 / 0 |
| Lease requests refused, % | 0.36 | 0.72 | 0.90 | 2.56 | 48.6 | 67.1 | 81.5 |
| Hits that were remote, % on surging machines | 9.23 | 17.4 | 19.0 | 20.6 | 16.3 | 23.4 | 24.3 |
| % of misses: evicted | 0.04 | 0.40 | 0.57 | 0.33 | 1.70 | 18.7 | 52.3 |
| % of misses: lender_lost | 0 | 0 | 9.41 | 13.4 | 0.01 | 0 | 0 |
| % of misses: recalled | 0.00 | 0.13 | 0.10 | 0.08 | 0.00 | 0.53 | 1.65 |
| % of misses: unavailable | 0.40 | 4.54 | 8.41 | 3.74 | 0.14 | 0.19 | 0.16 |
| % of misses: unknown | 99.6 | 94.9 | 81.5 | 82.5 | 98.1 | 80.6 | 45.9 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 2.56 / 2.69 / 2.82 |
| First remote page, s into the surge | 6.25 / 6.50 / 6.50 |
| Half of its peak of remote memory, s into the surge | 45.2 / 50.2 / 54.2 |
| Peak RSS of the server, MiB | 934 / 1089 / 1097 |

### What stands in the way

- **Failed gets: CPU on the surging machines.** In `triple_load`, their two workers ran on 0.80 core and waited for 1.01, so they hardly slept. Only 13% of the machine
  was idle. The server took about as much CPU as without trading (1.40 cores against 1.3), but the tunnel and the kernel took 1.22 cores for 184 MB/s.
  Remote hits are only about 57 MB/s of that (27,000 a second of 2.1 KB); the rest is uploads and the cleaner's read-backs. On the four machines with the most failed
  gets, the wait for a worker was about as large as that for lenders, or larger. Steal explains only one of them: the other three lost 7% to 8%, like the rest. The worst was also the slowest in the control run.
- **Shedding does not prevent it.** The client keeps at most 2,048 requests of a tenant pending, so its backlog in the server's sockets stops growing, and looks like a healthy pipeline.
  This is inferred: no metric counts the gets that the backlog rule sheds. The client was not changed to make the rule apply.
- **Reads: `triple_load` has 10.0 of the 12.2 million above the limit,** and only 2.3 million of them are failed gets. 813c450 had a gap of that size on loopback too
  (0.93 million for 4 servers, against 0.65), so most of it lies in the division of memory or in the eviction order, and not in the network. Which of them is not measured.
- **Latency: the network's tail.** A remote read takes 0.4 to 1.0 ms longer than the median bare round trip, until the workers saturate. A batch waits for its slowest lender, and
  the gets' p99 is two to three times that of the round trip.

Next: let uploads and read-backs yield while the workers are saturated, and evict remote segments without reading them. Then find the reads above the limit on 4 servers over loopback, where they also occur.

The four runs took 107 core-hours, with their control runs.

## 16 machines: the new remote tier

The question: with copies, directories, write-behind and overlapping remote reads, do the bytes between peers, the failed gets and the reads of
`triple_load` fall on real links? One machine cannot answer it, because the tunnels compete with the server for its cores. Sixteen are the fewest on
which a borrower has a dozen lenders of unequal speed. The old and the new build run on the same machines.

**The answer: the bytes fell, and the reads and the failed gets did not measurably.** Each row is one run. The two clusters were different machines.

| Cluster | Build, in the order of the runs | Reads against trading off (limit 0.526) | Failed gets, all in `triple_load` | There: peer MB/s sent + received | There: CPU stolen, % | Highest p99 before it, ms |
| --- | --- | --- | --- | --- | --- | --- |
| First | c4057d1, new | 0.642 | 0 | 81 + 90 | 12 | 72 |
| First | 29aa4e5, old | 0.683 | 1,158,088 | 56 + 106 | 22 | 108 |
| Second | 1356916, new | 0.661 | 159,019 | 41 + 63 | 12 | 85 |
| Second | 29aa4e5, old | 0.629 | 38,259 | 79 + 138 | 8 | 141 |

No run had a wrong value, and each audit was exact. In each pair, the run with less stolen CPU won, so the hosts' noise exceeds the builds' difference.

- At c4057d1, about 37 MB/s of survivors crossed the link twice while the machines were saturated: each tenant's cleaner saw only its own busy time. 1356916 counts
  the wall time of all of a server's jobs, which is the likely cause of its fewer bytes.
- Wrong guess: that fewer bytes would relieve the workers. In `triple_load` they still ran on 0.91 core and waited for 0.85, and the tunnel and the kernel took 0.82.
- The new build reads more in `donor_surge` in both pairs (1.56 and 1.44 million, against 1.45 and 1.41), and in `second_wave` (3.44 and 3.45, against 3.37). The cause is not measured.
- Most of the reads above the limit remain in `triple_load`. They come from the division of memory, which protects unread writes ([trading](../docs/trading.md#choosing-idle_age)).

The six runs took 25 core-hours. This is the report of 1356916:

16 of 16 machines have results; 4 surged, and 1 were paused.
Database reads relative to trading off: 0.661. The limit: 0.525.
Failed gets of running servers: 159019. Wrong values: 0 in 76694995 gets. Audit: exact.

| Tenants of running servers | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 45 | 20 | 20 | 20 | 45 | 25 | 25 | 200 |
| Gets | 13.9M | 6.19M | 6.17M | 6.17M | 13.9M | 8.44M | 18.4M | 73.1M |
| Database reads | 1.3M | 304k | 323k | 208k | 3.45M | 1.44M | 4.3M | 11.3M |
| Of these, on surging machines | 1.29M | 302k | 321k | 206k | 3.44M | 1.27M | 4.29M | 11.1M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 159k | 159k |
| Database reads with trading off | 2.11M | 933k | 916k | 902k | 4.2M | 2.23M | 5.83M | 17.1M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| The limit: the optimum, with no fault | 1.3M | 286k | 190k | 130k | 3.31M | 1.19M | 2.58M | 8.98M |
| Not counted: failed gets of paused servers | 0 | 0 | 153k | 0 | 0 | 0 | 0 | 153k |

| Latency, ms | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 1.36 / 70.3 | 4.65 / 84.9 | 3.24 / 40.4 | 2.46 / 30.7 | 2.92 / 47.7 | 6.49 / 49.8 | 35.1 / 2064 |
| With trading off | 0.21 / 7.41 | 0.28 / 10.1 | 0.23 / 10.1 | 0.43 / 17.0 | 0.27 / 15.6 | 0.32 / 12.5 | 0.38 / 11.1 |
| p99 of half / 90% / the last of them | 11.1 / 127 / 127 | 19.7 / 187 / 187 | 29.1 / 51.9 / 51.9 | 20.7 / 46.7 / 46.7 | 43.5 / 56.1 / 56.1 | 46.7 / 54.0 / 54.0 | 262 / 2097 / 2097 |
| Their remote reads: mean | 3.89 | 6.10 | 3.51 | 2.15 | 4.67 | 4.96 | 6.65 |
| Their bare round trip: p50 / p99 | 2.65 / 35.1 | 4.39 / 46.7 | 2.85 / 26.0 | 2.20 / 19.7 | 2.72 / 28.0 | 2.79 / 28.6 | 3.57 / 36.2 |
| Gets of other machines: p50 / p99 | 0.37 / 17.0 | 0.41 / 26.5 | 0.39 / 16.6 | 0.35 / 12.7 | 0.40 / 18.6 | 0.38 / 16.1 | 0.33 / 19.1 |

| Busy connections of the fastest 90% of surging machines | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 7.57 | 14.8 | 13.7 | 12.8 | 13.1 | 17.2 | 20.2 |
| % executing | 5.67 | 3.40 | 3.56 | 3.71 | 4.00 | 2.80 | 4.17 |
| % free_slot | 0 | 0 | 0.72 | 0.00 | 1.36 | 0.24 | 1.10 |
| % pending_write | 0 | 0.08 | 0 | 0 | 0 | 0 | 0.24 |
| % remote_read | 81.0 | 82.8 | 82.9 | 83.6 | 78.3 | 84.5 | 60.0 |
| % worker_queue | 13.3 | 13.7 | 12.8 | 12.6 | 16.3 | 12.5 | 34.5 |

| Surging machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 48.4 / 12.7 / 0.01 | 29.7 / 24.2 / 0 | 37.4 / 12.3 / 0.00 | 41.3 / 7.34 / 0.01 | 36.3 / 9.15 / 0.01 | 34.7 / 7.36 / 0.01 | 17.9 / 12.1 / 0 |
| Cores of the server / the load / the rest | 0.76 / 0.44 / 0.29 | 0.86 / 0.40 / 0.50 | 0.90 / 0.42 / 0.60 | 0.85 / 0.40 / 0.70 | 1.03 / 0.44 / 0.64 | 1.03 / 0.39 / 0.81 | 1.40 / 0.53 / 0.82 |
| Cores running / runnable: acceptor | 0.01 / 0.02 | 0.01 / 0.05 | 0.01 / 0.03 | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.06 |
| Cores running / runnable: control | 0.02 / 0.02 | 0.04 / 0.04 | 0.04 / 0.03 | 0.02 / 0.02 | 0.04 / 0.04 | 0.04 / 0.04 | 0.07 / 0.12 |
| Cores running / runnable: maintenance | 0.07 / 0.06 | 0.08 / 0.10 | 0.10 / 0.08 | 0.07 / 0.05 | 0.23 / 0.14 | 0.18 / 0.16 | 0.34 / 0.40 |
| Cores running / runnable: page-reads | 0 / 0 | 0 / 0 | 0.00 / 0.01 | 0.01 / 0.01 | 0.00 / 0.01 | 0.00 / 0.01 | 0.01 / 0.03 |
| Cores running / runnable: page-transfers | 0.03 / 0.05 | 0.04 / 0.12 | 0.04 / 0.07 | 0.02 / 0.04 | 0.09 / 0.16 | 0.09 / 0.15 | 0.07 / 0.23 |
| Cores running / runnable: worker | 0.63 / 0.27 | 0.70 / 0.54 | 0.72 / 0.50 | 0.72 / 0.49 | 0.67 / 0.59 | 0.71 / 0.68 | 0.91 / 0.85 |
| Tenants' peer traffic sent / received, MB/s | 13.8 / 10.7 | 15.0 / 26.3 | 17.7 / 29.3 | 12.1 / 26.8 | 54.0 / 32.4 | 40.2 / 40.6 | 41.3 / 62.7 |
| Borrowers' reads / writes, MB/s | 0 / 0 | 0 / 0 | 0.10 / 0.45 | 0.25 / 0.13 | 0.40 / 0.60 | 0.37 / 0.46 | 0.51 / 0.18 |

| Other machines, mean | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 58.0 / 20.2 / 0.02 | 52.7 / 20.5 / 0.01 | 54.2 / 16.8 / 0.01 | 55.3 / 13.3 / 0.02 | 50.6 / 19.5 / 0.01 | 45.2 / 19.1 / 0.01 | 49.7 / 13.9 / 0.02 |
| Cores of the server / the load / the rest | 0.14 / 0.09 / 0.20 | 0.16 / 0.09 / 0.27 | 0.16 / 0.08 / 0.32 | 0.16 / 0.08 / 0.37 | 0.17 / 0.08 / 0.34 | 0.20 / 0.09 / 0.40 | 0.20 / 0.08 / 0.42 |
| Cores running / runnable: acceptor | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.05 | 0.01 / 0.04 |
| Cores running / runnable: control | 0.01 / 0.01 | 0.02 / 0.02 | 0.02 / 0.02 | 0.01 / 0.01 | 0.02 / 0.02 | 0.02 / 0.03 | 0.02 / 0.02 |
| Cores running / runnable: page-reads | 0.04 / 0.05 | 0.05 / 0.06 | 0.06 / 0.08 | 0.07 / 0.07 | 0.05 / 0.08 | 0.07 / 0.13 | 0.09 / 0.12 |
| Cores running / runnable: page-transfers | 0.01 / 0.01 | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.02 | 0.03 / 0.05 | 0.02 / 0.07 | 0.02 / 0.06 |
| Cores running / runnable: worker | 0.06 / 0.07 | 0.06 / 0.08 | 0.06 / 0.08 | 0.06 / 0.06 | 0.06 / 0.09 | 0.07 / 0.12 | 0.06 / 0.10 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Borrowers' reads / writes, MB/s | 3.66 / 4.67 | 8.78 / 4.70 | 10.5 / 6.28 | 9.16 / 2.84 | 10.7 / 18.0 | 13.6 / 13.2 | 20.7 / 13.8 |

| The slowest 10% of surging machines / the others | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 127 / 19.1 | 187 / 37.2 | 51.9 / 30.1 | 46.7 / 21.8 | 56.1 / 44.6 | 54.0 / 48.8 | 2097 / 266 |
| A slower machine: CPU stolen, % | 39.2 / 3.79 | 37.2 / 19.8 | 16.5 / 10.9 | 5.50 / 7.96 | 16.9 / 6.54 | 8.71 / 6.91 | 32.7 / 5.10 |
| CPU idle, % | 23.4 / 56.9 | 20.5 / 32.8 | 33.3 / 38.8 | 38.2 / 42.3 | 32.1 / 37.7 | 32.9 / 35.3 | 11.4 / 20.1 |
| More work: thousand gets/s | 54.1 / 54.2 | 54.2 / 54.4 | 54.4 / 54.2 | 54.0 / 54.1 | 54.2 / 54.2 | 54.0 / 54.3 | 153 / 154 |
| More work: thousand remote hits/s | 4.37 / 4.41 | 8.21 / 9.13 | 7.51 / 9.01 | 9.58 / 10.4 | 4.45 / 5.26 | 9.69 / 9.45 | 20.4 / 25.9 |
| A fault: lost probes, % | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 8.42 / 2.55 | 13.4 / 3.79 | 0 / 3.51 | 0 / 2.58 | 5.59 / 4.40 | 5.24 / 4.86 | 10.3 / 5.69 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read |

| Memory of the fleet | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 2.27 / 1.53 | 2.79 / 0.00 | 2.76 / 0.31 | 3.31 / 0.50 | 4.07 / 0 | 3.71 / 0 | 3.62 / 0 |
| Lease requests refused, % | 0.15 | 5.42 | 21.7 | 3.52 | 25.4 | 77.8 | 68.8 |
| Hits that were remote, % on surging machines | 9.36 | 17.6 | 17.2 | 19.8 | 14.4 | 22.9 | 22.2 |
| % of misses: evicted | 0 | 0.23 | 14.9 | 20.0 | 3.73 | 21.2 | 54.7 |
| % of misses: lender_lost | 0 | 0 | 10.6 | 16.0 | 0.01 | 0 | 0 |
| % of misses: recalled | 0 | 0 | 0 | 0.06 | 0 | 0.23 | 0.86 |
| % of misses: unavailable | 0.33 | 5.92 | 15.4 | 2.01 | 0.24 | 0.70 | 1.57 |
| % of misses: unknown | 99.7 | 93.9 | 59.1 | 61.9 | 96.0 | 77.9 | 42.9 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 0.75 / 1.05 / 1.10 |
| First remote page, s into the surge | 6.50 / 6.50 / 6.50 |
| Half of its peak of remote memory, s into the surge | 42.5 / 45.2 / 45.2 |
| Peak RSS of the server, MiB | 934 / 1088 / 1089 |

## 32 machines: why gets fail in `triple_load`

The question: what does a connection of a failing machine look like from the server, and which of these ends the failures: shedding, the threads' scheduling, fewer packets, or fewer lenders?
One machine cannot answer it, because the cause involves the tunnels' CPU time and the hosts' pauses. With 32 there are 8 surging machines, so two variants can run at once and then swap.

[The answer](overloaded-connections.md#the-rule-for-clients-that-fill-their-misses) is mostly shedding. Fewer lenders were not tried. The runs took 74 core-hours.

Two whole jobs then compared replicas, at 426aacd8 with the first version of that rule. With `replicas = "auto"` the fleet read 25.6 million and 0.9 million gets failed. With `"off"` it read 27.3 million and 1.9 million failed,
but the hosts stole 21% to 33% instead of 15% to 27%, so this does not show a gain. It shows the loss of two lenders: no miss had the cause `lender_lost` with replicas, against 7% to 8% without.
In `spike`, a surging machine sent 22 instead of 14 MB/s. The replicas were gone by the end of `healed`, when the sale had taken the idle memory.
