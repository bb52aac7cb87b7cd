# Shedding the gets of an overloaded connection

## Problem

In the matrix row `link_100mbit`, remote hits alone exceed the link. Each connection reads one round at a time, so the link's queue is bounded and the
backlog is in the clients' sockets. In most runs the read gate shed nothing, and gets failed after seconds (pacer-and-jitter.md).

The age of a request does not identify this case. A multi-get, a pipeline of bounded depth and the backlog of a pause are as old, and a miss there can be a lost cart.

## Decision

`BacklogMonitor` requires growth: six new maxima of the count of waiting gets, each by an eighth and half a `read_timeout` apart, without a timely request
between them. It samples only when input arrives while the connection waits for lenders, so a client that waits for its replies is sampled only while it sends its
batch, and waits for space cause no sample. It does not ask whether the link is full.

The connection then sheds whenever its oldest request has queued for `read_timeout`. `CacheAccess::can_read` refuses the reads that are not required, so a shed get takes the
path of an unavailable item, without a round or a share of the remote window.

## Gain by itself

Measured on real processes, on 6 cores of a machine that other work loaded. The builds alternate, and differ only in whether the monitor counts growth. Both read up to
1 MiB of input for each remote round.

| Workload | Build | Failed gets, thousands | p99, ms | Database reads, thousands |
| --- | --- | --- | --- | --- |
| `link_100mbit` | Without | 0, 34, 24 | 16, 3,121, 2,986 | 84, 77, 72 |
| | With | 0, 0, 0 | 145, 54, 116 | 75, 79, 75 |
| | Trading off, one run | 0 | 2.5 | 101 |
| The same at 30,000 gets/s | Without | 34, 66, 133 | 2,517, 2,584, 3,255 | 163, 177, 212 |
| | With | 0, 0, 0 | 98, 102, 141 | 181, 185, 169 |
| | Trading off, one earlier run | 0 | 25 | 202 |

In the first run without it, the read gate happened to shed in time. Simulated, `tests/sim/workloads/large_hits.toml` at 100 Mbit/s has no failed get and a p99 of 121 to
161 ms (three seeds). Without the monitor 4,228 of 7,242 gets fail. `memtide-sim search waits` still has a read queue in 9 of its first 160 scenarios, three of them with failed gets.

## What failed

| Attempt | Result |
| --- | --- |
| The backlog in bytes | A large set in the backlog is a peak that gets of 20 bytes never exceed. `ALargeSetInTheBacklogDoesNotHideItsGrowth` covers it. Counting decodes up to 32,768 requests for each sample. |
| Samples a whole `read_timeout` apart, to outlast a lender's outage of 200 ms | The benchmark's client stops at 256 unanswered single gets for each connection, which came first. `large_hits` was never shed, and real runs at 30,000 gets/s had a p99 of 72 to 1,091 ms. Now an outage discards the growth when it ends. |

I first blamed the bytes for `large_hits`. A trace of the samples showed the client's limit.

## Clients that limit their unanswered requests

Such a client queues the rest itself. If it reaches its limit within about 0.2 s, the server sees a pipeline of bounded depth. The main job's client is of this kind, and so is `link_100mbit`
with two connections (simulated: 25,000 to 91,000 failed gets).

The alternative sheds on any queue that stands for 175 ms while input arrives. It is the mutation "exemption of bounded pipelines from shedding". It fails the tests of a bounded
pipeline and of a pause, and does not cure a server that is short of CPU. Measured as above, on the row `overload` at 40,000 gets/s for each tenant:

| Rule | Failed gets, thousands | p99, ms | Database reads, thousands |
| --- | --- | --- | --- |
| None | 509, 255, 191 | 2,718, 2,248, 2,315 | 547, 376, 330 |
| Growth | 278, 32, 14 | 2,651, 2,097, 2,097 | 465, 412, 335 |
| Standing queue | 229, 35, 0 | 2,315, 2,097, 1,032 | 470, 346, 316 |
| Trading off, one run | 0 | 4.9 | 524 |

My guess, not tested: a shed get causes a fill, whose upload costs as much CPU as the read did. Then demotion and read-backs have to yield while connections are overloaded.
At the row's own rate no build had a failed get, and the machine's load hid any difference.

### The rule for clients that fill their misses

No server can tell such a client from a bounded pipeline: both send a request for each reply. But it can tell what a miss costs. A client that has stored an absent key after its miss
has a database, so shedding gives it what a local cache would. A reader of carts fills nothing, and keeps today's exemption, which remains a known issue.

By Little's law, the main job's client falls behind once the mean latency exceeds its window: 2,048 requests, or about 54 ms. Machines failed from a mean of 46 ms in the server, and not below 41.
So the rule integrated the time with late requests, less all other time, and shed everything from 200 ms of that until it was 0. [A drain](overloaded-borrower.md) has replaced that end. A slight overload then sheds for a small share of the time.
Shedding a random share of the gets was not built: a round would still wait for its slowest lender.

Measured on 32 machines, in `triple_load` of a main job whose earlier phases were shortened to 60 s. Within a series, the variants ran at once on the 8 surging machines and then rotated, so that
each ran once on each machine. Series are not comparable, since the hosts stole 4% to 52% of a machine's CPU. Figures are for each machine.

| Series | Variant | Machines with failed gets | Failed gets, mean | Shed gets | Misses |
| --- | --- | --- | --- | --- | --- |
| 1 | No rule | 3 | 133,000 | 2,000 | 973,000 |
| 2 | Only the waits for lenders count as late (16 runs) | 6 | 124,000 | 11,000 | 964,000 |
| 3 | Also the waits for the worker, from 500 ms | 1 | 12,000 | 35,000 | 1,013,000 |
| 3 | The same from 200 ms | 0 | 0 | 63,000 | 1,038,000 |
| 4 | The same | 2 | 106,000 | 69,000 | 1,131,000 |
| 4 | Also the waits for space and for other writes (kept) | 1 | 19,000 | 92,000 | 1,129,000 |

That machine had 46% of its CPU stolen, and 52% in the row above. Series 3 and 4 also have cheaper searches for garbage.

- Wrong guess: that a fill proves a database. A session store also writes after a miss, and one long multi-get of its sessions was shed. A request that arrived after the lateness began must now be late too,
  which was added after the runs on real machines. A session store that stays late is still shed.
- Wrong guess: that a late connection waits for lenders. It executes a batch in slices of 100 µs, and spends as long between those.
- Wrong guess: that shedding relieves the machine at once. Each shed get causes a fill, and fills then waited for the cleaner for up to a quarter of the connections' time.
- Lateness from half of `read_timeout` shed about as much on the fastest machines as the kept rule does on the slowest. It was tried in one run.
- Doubling the shedding when an overload returns was not tried. It would leave a full link idle for most of the time.

### Cheaper remote hits

A profile of `triple_load` had 29% of the machine in the workers, 17% in the tunnel, 15% in the load, 13% in maintenance and 18% idle. Two parts were waste: the searches for garbage took 6%, and
the workers' prefetches 3.5%, since the scan for remote reads also loaded each local value. Nearly every remote hit had two packets of its own, because a borrower has 16 to 21 lenders.
`CoalescingPageReader` therefore starts the reads of all of a worker's connections together. This is series 1 without its machine that lost 34% to 50% of its CPU. Each row adds to the one above it.

| Change | Mean latency in the server, ms | Failed gets of all 7 | Cores of maintenance |
| --- | --- | --- | --- |
| None | 39.1 | 636,000 | 0.42 |
| Fewer searches, and no prefetch of local values in the scan | 38.5 | 715,000 | 0.30 |
| Reads start four times in a round trip (kept) | 34.9 | 77,000 | 0.31 |
| Twice in a round trip | 33.5 | 166,000 | 0.31 |

The differences in latency are about as large as the hosts' noise. The last row raised the mean of all 8 in `second_wave` from 7 to 10 ms. The prefetch was not measured by itself.
On loopback, with 2 workers on 8 CPUs and three alternating runs, coalescing alone gave 1.06, 1.16 and 1.20 times the saturated multi-gets of `memtide-bench throughput remote` at 0, 50 and 500 µs.
Its rows at fixed rates were at 0.91 to 1.09.

A scheduler slice of 200 µs for the workers changed nothing on two machines: they still waited for a core as long as they ran.

## Tests

`BackToBackBatchesAreAFullLink` expected the transport to shed, and was an expected failure. `OverloadTest`, `GetsThatAccumulateBehindARemoteReadAreShed` and
`RemoteHitsThatOutrunTheLinkAreShed` replace it with the outcome. Each of the three fails if the monitor counts no growth.
