# Sharing workers: the scheduler, the load balancer and the start

All figures are measured on real processes over loopback, on 6 CPUs of a busy 32-core VM. Builds alternate. Cells have the median
and the range.

## Between tenants

In 813c450 a tenant's share of a round was up to 8 levels of 250 µs plus a turn of 1 ms, and the worker polled only between rounds.
`Scheduler` runs the tenant with the lowest virtual time for 100 µs, and then polls.

A neighbor's single gets, with the server on one CPU and one worker. The ranges of p50 and p99 in ms, over three runs:

| Surge | 813c450 | Scheduler | A memcached of its own, on that CPU |
| --- | --- | --- | --- |
| Multi-gets | 1.24-1.42 / 2.2-4.3 | 0.12-0.18 / 0.3-1.6 | 0.07-0.15 / 2.6-3.6 |
| And pipelined sets | 3.28-3.99 / 9.3-10.1 | 0.14-0.16 / 0.8-3.2 | 0.09-0.13 / 1.8-4.2 |
| And 200 KB of JSON | 4.46-4.70 / 10.9-11.6 | 0.24-0.27 / 1.5-2.0 | 0.10-0.13 / 1.7-3.3 |

The median was within 0.15 ms of memcached's in each of the nine pairs, and the p99 within 1 ms in eight (3.2 against 1.8 in the ninth).
Compressing a large value is still one step that no slice can end.

Slices of 1 ms for a tenant that has had its worker to itself for 1 s gain little. Against 100 µs always, keys per CPU second were
2,552k (2,332-2,594) and 2,118k (2,004-2,437) for pipelines of 1,000 sets. Five other cases differed by less than their noise.

One tenant on 2 workers, with the scheduler, the instruments, the balancer and `pending-writes.md`, which accounts for the sets.
Thousand keys/s over five runs:

| Case | 813c450 | Now |
| --- | --- | --- |
| Single gets | 207 (201-240) | 213 (205-236) |
| Multi-gets of 32 | 4,890 (4,479-5,489) | 5,351 (5,010-5,656) |
| Multi-gets of 1,000 | 17,386 (13,768-18,851) | 17,451 (15,035-17,730) |
| Single sets | 171 (148-180) | 222 (207-242) |
| 16 pipelined sets | 1,076 (937-1,342) | 2,287 (2,029-2,520) |
| 5,000 connections | 163 (117-182) | 216 (130-228) |

## Between workers

A connection stayed on the worker that had had the fewest. After half of 2,000 idle connections had closed, eight busy ones put 95% of
their work on one of two workers. It is now 52%. Assignment in turn would fix that case alone; the moves are for loads that change.

A wakeup costs about as much as a get. At 45,000 gets/s, 4, 2 and 1 workers served 50k, 59k and 71k keys per CPU second, at the same
latency. So a light load is packed.

| Gets/s, workers | Keys per CPU second without moves | With | memcached | p99 in µs: without, with, memcached |
| --- | --- | --- | --- | --- |
| 35,000 on 4 | 49k (46-50) | 66k (51-69) | 45k (42-50) | 566, 158, 214 |
| 22,000 on 2 | 49k (44-58) | 57k (44-61) | 43k (41-47) | 842, 1,304, 732 |

That is 0.68 and 0.75 of memcached's CPU. The p99s vary tenfold between runs on this host. A preempted worker builds a backlog, which
activates all workers for a second or two: hence the low ends of the ranges. The balancer's calls take 8 ns for each turn.

### What failed

| Attempt | Result | Remedy |
| --- | --- | --- |
| A worker's load decays from its last report | A busy worker looked a third idler than the one that compared itself with it. Saturated workers exchanged 2,000 to 15,000 connections a second, and 5,000 connections fell from 132k to 97k keys/s. | No decay for 10 ms, and an excess must last 30 ms. Single gets then caused 0 to 4 moves in five runs. |
| Detect a burst by the average load, and spread it by load | A step from 5,000 to 150,000 gets/s had a p99 of 6.3 ms over its first 0.3 s, against 0.76 without packing | Eight slices that leave a backlog activate all workers, and connections are reassigned in turn |
| A tolerance of 0.25 at any load | Simulated: one worker stayed at 1.03 beside three at 0.66 | 0.1 near saturation |
| A utilization limit of 85% for 70% | No measurable gain | |
| One average of the demand for all workers | Simulated: simultaneous reports overstate it, and 3 workers stayed active for 2 | One for each worker |

After the remedy, that step's p99 was 0.95 ms (0.38-3.8) against 0.85 (0.46-5.3) over nine runs. An earlier series of three, beside builds and
tests, had 16.9 ms (1.6-26) against 1.3 (0.6-8.0). It did not repeat, and its cause is not known.

Nothing is packed while any request waits for a lender, for space or for buffers, since each worker has its own remote window, links and
share of `max_buffered`. A server that borrows therefore uses all of its workers. That rule is cautious, and was not measured.

### Safety

The `Connection` itself moves, so no state is copied or forgotten. It moves only without a complete request, a partial value, an unsent
reply or a registered write. In transit it is in no group, where a round of `CloseMonitor`, a reload or a tenant's removal would miss it. Those
pause the moves first, and a worker runs its tasks in order. Routing moves through the acceptor looked simpler, but a round that has
already listed the old worker would still miss the connection.

`ConnectionMoveTest` fails without the pause (a reload misses a connection), and without the update of the close set (a retry does not wait).
Two random versions of the latter test passed without that update: they waited for the acknowledgment of a FIN, which takes 40 ms.

## The start

Populating the pool holds the address space's lock for 2 MiB at a time, and each growth of the heap waited for one such chunk. The population
now starts after the control thread's step that allocates the tenants' metadata. The first reply of a 4 GiB server, over seven starts, came after
28 ms (16-63) against 563 ms (243-1,110).

## Against the peers, on unpipelined requests

Two workers on 2 CPUs of a busy VM, three alternating runs, thousand keys per CPU second:

| Load | memtide | 29aa4e5 | memcached | Valkey |
| --- | --- | --- | --- | --- |
| Gets | 88-94 | 85-97 | 79-98 | 81-92 |
| Sets | 82-95 | 78-83 | 71-89 | 63-75 |
| 90% gets | 76-85 | 80-95 | 78-79 | 71-88 |
| 5,000 connections, 64 of them busy | 52-55 | 48-55 | 50-57 | 51-52 |
| Connect, get, set, close | 21-25 | 22-24 | 29-30 | 26-30 |
| 15,000 gets/s | 25-52 | 31-44 | 31-46 | 29-56 |

Sets gain from sharing the check for closes: a check covers all input that the kernel has received before it. A get spends 63% of its time in `send` and 15% in `recvmsg`,
so 1.15 times a peer that makes the same two calls leaves little to take.

With 10,000 idle connections, half gets and half sets had a median of 58 (54-76), against 61 (56-72) without, in five alternating runs.

Of a short connection's time, the acceptor takes 19%, and the close set and its rounds an estimated 10%. Accepting on the workers is untried.
At 15,000 gets/s, both workers stayed active, and wakeups took 35%. The likely cause is the host's stalls, each of which activates all workers for a second or two. The p99s were 2 to 65 ms for every server.
