# Runs of release 0.1.0 on 8, 50 and 400 machines

Release 0.1.0 has run on 8 machines, as 1,000 servers on 50 machines, and on 400 machines at 8 million gets/s. No run found a
wrong value, a page leased twice or a broken floor. The main limit is latency: with borrowed memory, p99 was 13 to 24 ms
on 50 machines against under 4 ms without, and more behind [a congested donor](#a-congested-donor).

The workloads are in commit 813c450. The figures precede the cache, market and flow control of release 0.2.0.
All are measured and from one run, unless stated. At commit 646ca91, lenders did not yet schedule page
transfers. The machines were AMD EPYC virtual machines whose speeds differ by up to a factor of 2, and some lost 40% of
their CPU time to their hypervisor. Their traffic went through tunnels that use their own cores, with a least round trip
of 2 to 4 ms. Most tenants are a few MiB, so the runs compress time.

| | 8 machines | 50 machines | 400 machines |
| --- | --- | --- | --- |
| Commit | de5b1b5 | 7d6ff16; `off` and `local` de5b1b5 | 646ca91 |
| Workload in `bench/workloads/scale` | `machines_8.toml` | `machines_50.toml` | `machines_400.toml` |
| Servers, tenants, surging tenants | 8, 16, 2 | 1,000, 3,000, 500 | 400, 3,000, 500 |
| Cores of a machine, MTU | 2, 1,500 | 4, 60,000 | 2 (the donor 4), 60,000 |
| Load generators | On 2 more machines | On each tenant's machine | On each tenant's machine |
| Gets per second, requests in a batch | 12,900, 16 | 2.0 million, 32 | 8.0 million, 100 |
| Gets in each mode, with every hit verified | 3.7 million | 258 million | 1,030 million |
| Stale, foreign or corrupt values | 0 | 0 | 0 |
| Operations that `memtide-history` checked, with no violation | 3.3 million | 450,000 | 450,000 |
| Ledger snapshots, with no page leased twice and no broken floor | 17,700 | 14,000 | 13,600 |
| Audit exact after the command that heals a partition | 0.7 s | 3.2 s, about the length of one audit | 5.2 s |
| Database reads, `fleet` | 268,000 (0.37 of `off`) | 11.4 million (0.26) | 22.3 million (0.13) |
| Database reads, `local` | 678,000 (0.93) | 22.5 million (0.51) | 33.2 million (0.19) |
| Database reads, `off` | 732,000 | 44.0 million | 177.9 million |
| Peak database reads/s, `fleet` and `off` | 2,900 and 3,400 | 336,000 and 362,000 | 1.25 and 1.44 million |
| Lease messages of a server before the faults, per second | 1.9, 0.25 kB | 6.4, 0.67 kB | 12, 1.2 kB |
| Gossip of a server before the faults, per second | 5.7, 2.0 kB | 4.0, 4.0 kB | 4.0, 4.0 kB |
| Gossip in the 13 to 15 s after the partition | 7.1, 2.2 kB | 7.0, 6.5 kB | 11, 11 kB |
| CPU of a server before the faults, in cores | 4.6% | 3.1% (`off`: 1.7%) | 10.3% (`off`: 6.0%) |
| Of that, its control thread | 0.56% | 0.68% (`off`: 0.38%) | 1.2% (`off`: 0.90%) |

Servers advertised host names and used a cluster key. Partitions separated servers from each other, and not from their
clients. Audits during a partition report leases that only one side still records. CPU time includes the answers to the
load generator's status requests, up to four a second. On 8 machines the history check had a fleet of its own, under the
same faults. In the larger runs it used four of the surging tenants, in mode `fleet` only.

Latencies below are p50 / p99 / p99.9 in ms, counted from each get's scheduled time. Those of `local` resemble those of
`off`.

## 400 machines

At commit 646ca91. `off` and `local` ran together after `fleet`, under the same faults. No get failed.

| Phase | `fleet` | `off` | Database reads/s, `fleet` | `local` | `off` |
| --- | --- | --- | --- | --- | --- |
| Before the spike | 0.5 / 2.5 / 5.4 | 0.4 / 2.7 / 6.6 | 353 | 353 | 353 |
| 500 tenants spike, first 30 s | 0.8 / 262 / 763 | 0.4 / 3.0 / 8.2 | 334k | 395k | 1,407k |
| Next 15 s | 2.7 / 93 / 250 | 0.4 / 2.9 / 8.2 | 109k | 224k | 1,427k |
| The donor surges, first 15 s | 2.7 / 136 / 365 | 0.4 / 2.7 / 7.3 | 123k | 230k | 1,434k |
| Next 10 s | 2.5 / 27 / 47 | 0.4 / 2.7 / 7.5 | 114k | 225k | 1,431k |
| 133 machines cut off for 23 s | 1.2 / 42 / 89 | 0.4 / 3.1 / 8.1 | 163k | 223k | 1,426k |
| Healed, first 15 s | 1.6 / 18 / 38 | 0.4 / 3.1 / 7.3 | 123k | 223k | 1,428k |
| Next 15 s | 1.6 / 15 / 28 | 0.4 / 3.0 / 7.0 | 115k | 224k | 1,427k |

When its own tenant surged, the donor was lending 428 MiB to 249 servers, and 10 s later 187 MiB to 152. That tenant
missed exactly as often as in mode `off`. Memory is scarce in this workload, so the busy and the cold tenants gave up
pages that they were using, and missed 2.1% and 1.3% of their gets, against none with `off`.

## 1,000 servers on 50 machines

`fleet` ran at commit 7d6ff16. `off` and `local` ran under the same faults at de5b1b5, on other machines of the same size.
No get failed.

| Phase | `fleet` | `off` | Database reads/s, `fleet` | `local` | `off` |
| --- | --- | --- | --- | --- | --- |
| Before the spike | 0.3 / 1.7 / 3.8 | 0.3 / 2.5 / 6.1 | 94 | 94 | 94 |
| 500 tenants spike, first 30 s | 0.6 / 13 / 22 | 0.3 / 3.6 / 14 | 192k | 216k | 350k |
| Next 15 s | 3.0 / 21 / 39 | 0.3 / 3.6 / 11 | 76k | 166k | 351k |
| The donor surges, first 15 s | 3.2 / 21 / 36 | 0.3 / 3.8 / 11 | 53k | 172k | 356k |
| Next 10 s | 3.2 / 24 / 83 | 0.3 / 3.6 / 9.0 | 42k | 170k | 352k |
| 340 servers cut off for 24 s | 2.5 / 16 / 28 | 0.3 / 3.6 / 10 | 86k | 169k | 351k |
| Healed, first 15 s | 3.2 / 20 / 31 | 0.3 / 3.4 / 8.3 | 42k | 169k | 352k |
| Next 15 s | 3.5 / 23 / 41 | 0.3 / 3.3 / 7.8 | 31k | 168k | 352k |

The donor was lending 942 MiB to 385 servers, and took back 673 MiB in the first 15 s of its surge, while they read from
it. Its tenant again missed exactly as often as in mode `off`. The busy and the cold tenants missed 0.8% and 0.6% of
their gets.

The donor's machine is named in a tenth of the `lender_suspect` log lines, and p99 stays high after the donor has
recalled most of its pages. A batch waits for the slowest of its lenders, and the worst machine lost 32% of its CPU
time.

## Faults on 8 machines

At commit de5b1b5. The three modes ran at once. Each fault lasted 11.5 s. Latencies are for the two surging tenants.
Before the first fault they were 5.0 / 11 / 18 with `fleet`, and 2.1 / 8.8 / 47 with `off`.

| Fault | `fleet`, during | `fleet`, next 13 s | `off`, during |
| --- | --- | --- | --- |
| Partition into halves | 5.2 / 14 / 89 | 5.3 / 12 / 15 | 2.0 / 4.9 / 11 |
| One-way partition from all lenders | 2.1 / 11 / 74 | 4.2 / 13 / 23 | 2.2 / 4.9 / 8.2 |
| 2% loss, 1% duplication and 1% reordering at all lenders | 5.7 / 25 / 49 | 5.2 / 12 / 18 | 2.2 / 6.4 / 36 |
| 80 ms of delay at one lender, 20 ms at another | 10 / 49 / 65 | 5.3 / 24 / 46 | 2.2 / 5.2 / 7.4 |
| Six busy loops at high priority on a lender's machine | 5.6 / 20 / 29 | 6.1 / 19 / 27 | 2.5 / 11 / 17 |
| Wall clocks of four servers stepped by an hour, both ways | 5.8 / 18 / 24 | 5.2 / 13 / 16 | 2.7 / 20 / 79 |
| A lender paused | 4.9 / 13 / 46 | 5.3 / 14 / 19 | 2.3 / 6.4 / 10 |
| A lender's machine destroyed for 50 s (next 20 s) | 5.8 / 17 / 52 | 5.4 / 15 / 45 | 2.5 / 14 / 55 |

The audit was exact before the one-way partition ended, and 0.3 s after the pause. It was exact among the survivors 11 s
after a machine was destroyed, and among all servers 3.4 s after the command that started its replacement. Only the
tenants of the paused and the destroyed machine had failed gets. The one-way partition outlasted the leases, so both
tenants had to refill all of their remote memory.

## Slow and lossy lenders

A batch waits for its slowest lender, for up to the [read deadline](../docs/flow-control.md). Borrowers repair lost segments early and
[move off a slow lender](../docs/leases.md).

`cd tests; /usr/bin/python3 -m faults.slow_lender` sends 10,000 requests/s to a tenant with three quarters of its data
on 8 lenders. These are the ranges of three runs at commit 36eee77, on two cores of a busy machine whose kernel has
`TCP_RTO_MIN_US`. Without a fault, the tenant has about 8 misses/s.

| Fault | First 5 s: misses/s | p99 (ms) | Next 10 s: misses/s | p99 (ms) |
| --- | --- | --- | --- | --- |
| 2% packet loss at all lenders, both ways | 7 to 8 | 14 to 26 | 10 to 17 | 25 to 45 |
| A lender pauses for 30 ms in every 50 ms | 7 | 29 to 84 | 15 to 35 | 2.2 to 46 |
| A lender pauses for 100 ms in every 170 ms | 223 to 231 | 46 to 49 | 10 | 2.2 to 10 |

If no other memory is free (`--lender-mib 5`), leaving costs hits. In one run with the 30 ms pauses, the tenant gave up
9% of its memory, and its misses rose from 840 to 1,710 a second.

## A congested donor

In the large workloads one donor has a sixth of the idle memory, and hundreds of servers use it at once. On 400 machines
its traffic levelled off at about 120 MB/s, of which two thirds were uploads and read-backs. Borrowers now
[pace those transfers, and shed gets](../docs/flow-control.md) when item reads fill the link. That has not run on many machines.

## Differences from the simulator

`memtide-sim workload FILE` ran the same workloads. It has no faults, so the files were cut before the partition, and
all columns cover the 70 s from the spike. `--link-bandwidth 850Mbit/s` is the rate of item reads that the donor reached
on 80 machines.

| | `machines_50`, simulated | Measured | `machines_400`, simulated | With that link | Measured on 400 machines |
| --- | --- | --- | --- | --- | --- |
| Commit | a6ef76b | As above | 5c38f21 | 5c38f21 | 646ca91 |
| Database reads, `off`, in millions | 27.2 | 24.6 | 109.7 | 109.7 | 99.4 |
| `local` | 13.5 | 13.3 | 20.5 | 20.5 | 20.9 |
| `fleet` | 8.0 | 8.1 | 11.6 | 12.2 | 14.6 |
| Messages of a server per second | 10.3 | 10.0 | 16.7 | 17.2 | 16.1 |
| Requests refused | 14% | 11% | 46% | 50% | 45% |

| Difference | Cause | Test |
| --- | --- | --- |
| `off` reads 9% less than simulated | The simulated caches are LRU | A twentieth of each workload on one machine differs by 8% |
| `fleet` reads 7% more on 80 machines than with the simulated link, and 20% more on 400 | Simulated transfers take no time and no bandwidth. The donor of the 400 machines was slower, and never lent more than about half of its memory. | Not tested |
| The control thread takes 0.3% of a core more than in mode `off` on 50 machines, several times the simulated tracker | It also runs sockets and authentication | Not tested |

The simulator predicts no latency.
