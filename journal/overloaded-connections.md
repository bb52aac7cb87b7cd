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

## Open: clients that limit their unanswered requests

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

## Tests

`BackToBackBatchesAreAFullLink` expected the transport to shed, and was an expected failure. `OverloadTest`, `GetsThatAccumulateBehindARemoteReadAreShed` and
`RemoteHitsThatOutrunTheLinkAreShed` replace it with the outcome. Each of the three fails if the monitor counts no growth.
