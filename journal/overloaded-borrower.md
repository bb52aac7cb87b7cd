# Why an overloaded borrower failed gets

The questions, which [the comparison of variants](overload-and-demotion.md) left: where does a failed get's time go, and what does a starved server spend its CPU on? One machine cannot answer them, because
the tunnels' cost and the hosts' scheduling decide both.

**The answers.** A failed get spends its 2 s in the client, and about 50 ms in the server. The server regulated its own latency to `read_timeout`, which is where the client's limit of unanswered requests holds it
anyway. And shedding saved no CPU, since each shed get caused a fill and a demotion. The new rule shortens the client's queue to a half or a third. **A machine that loses over half of its CPU still fails gets,** and one without trading does not.
[On 400 machines](main-job-400.md), failed gets fell from 3.6 million to 9,037.

Measured on real processes, in 45 core-hours. The fleet is `main-job 32` on 16 machines of 4 cores: 8 surge, and 8 have three lenders each. A run has 28 s of fill, 18 s of `triple_load`, and 12 s in which a real-time
process takes 35% of each core (40% in one series). The hosts stole another 0% to 64%. Variants ran at once, and rotated over the machines. 18 of 208 runs have no result, mostly because a starved machine's prefill ended late, so the table lacks the worst machines.

## The trace of a failing machine

The client keeps 2,048 requests of a tenant unanswered on four connections, and queues the others. Both sides logged their queues ten times a second.

| Seconds into the starvation | 0 | 2 | 4 | 6 | 12 |
| --- | --- | --- | --- | --- | --- |
| The delay in the client, ms | 7 | 50 to 550 | 500 to 700 | 850 to 950 | Up to 2,013 |

From the second to the tenth second, the oldest request of a turn was 21 to 87 ms old, with no trend. About a third of the turns were late, and under half shed.

1. **Shedding ended too early.** By Little's law, the latency is the client's limit over the throughput: 54 ms at just the offered rate. Shedding ended once requests were timely, so as soon as the throughput exceeded that rate at all, with the client's queue still full.
2. **Each connection decided alone.** One that shed became fast, and the client's limit moved to the others: their counts of unanswered requests were, for example, 773, 2, 729 and 610. The fast one then looked healthy.
3. **Shedding alone saves no CPU.** With both of those fixed, machines shed 18,000 gets/s, uploaded up to 106 MB/s instead of 75, and their fills waited for a slot for 20% to 35% of the connections' time.

| Share of a machine with 45% stolen, % of what is left | Worker | Load | Tunnel | Maintenance | Transfers | Control | Idle |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Shedding, and demotion suspended | 27 | 19 | 14 | 10 | 3 | 4 | 20 |
| Trading off, with 38% stolen | 27 | 29 | 1 | 6 | 0 | 1 | 35 |

No function of the workers stands out: copies take an eighth of their time, and the kernel about half. Even with 15% to 20% of the machine idle, they wait for a core as long as they run, or twice as long.

## The rule

A filling connection that has been late for 200 ms starts a *drain*, as before. Now all of the tenant's filling connections that queue are shed, until none has queued for a quarter of `read_timeout`. A client's hidden queue keeps them above that.
If shed requests are still late, a tenant that evicts in any case stops demoting, and evicts local items. Such a tenant also counts a worker that has had a backlog for 200 ms as late, since a faster server holds the latency lower.

A tenant whose items fit starts to shed no earlier than before, and never stops demoting. A connection that fills nothing, or that does not queue, takes no part in a drain.

Cells have the runs with failed gets, of all; the median run's p99 of the delay in the client, in ms; and thousands of database reads a second. A run is one machine in one of the two phases.

| CPU lost | Trading off | Before | Drains | Drains, and suspended demotion |
| --- | --- | --- | --- | --- |
| Under 15% | 0 of 5; 1; 57 | 0 of 56; 64; 41 | 0 of 8; 60; 48 | 0 of 30; 32; 43 |
| To 35% | 0 of 2; 9; 57 | 1 of 10; 165; 47 | 0 of 2; 100; 52 | 1 of 11; 88; 55 |
| To 45% | 0 of 9; 9; 56 | 3 of 57; 339; 48 | 1 of 8; 150; 57 | 1 of 36; 115; 54 |
| To 55% | 0 of 4; 25; 56 | 1 of 5; 1,223; 59 | 2 of 5; 1,590; 69 | 2 of 9; 324; 64 |
| More | 0 of 2; 66; 55 | 9 of 12; 2,026; 72 | 1 of 1; 2,108; 119 | 7 of 8; 2,065; 85 |

The columns pool series with different noise and borrowed memory, and several thresholds. Phases of 12 s understate failures, since a queue needs that long to reach 2 s. **The shorter queues cost reads:** 4% on a healthy machine, and over 10% on a starved one.
So the kept rule has the least eager thresholds that were tried, though not in this combination: late time weighs no more than timely time, and demotion stops only once shedding has not sufficed.

On loopback, with two workers on 8 CPUs, two tenants and uniform gets of 2 KiB. The machine's speed varied by more than the rule gains.

| Gets/s | Build | p99, ms | Failed gets, millions | Reads, millions |
| --- | --- | --- | --- | --- |
| 480,000 | Before, one run | 1,929 | 0 | 1.19 |
| | Now, two runs | 110, 74 | 0 | 1.23, 1.21 |
| | Trading off, two runs | 32, 0.6 | 0 | 3.23 |
| 1.2 million | With eager thresholds, four runs | 2,000 | 2.3 to 2.9 | 4.7 to 7.9 |
| | Trading off, two runs | 170, 1,829 | 0 | 8.05 |

## What stands in the way

- **At three times the sustainable rate, gets still fail where a local cache's do not.** At 1.2 million gets/s, the client's limit holds the latency at 4 to 8 ms. The server sees exactly the same from a closed loop of
  multi-gets, whose database load would double if it were shed. So the rule ends at a quarter of `read_timeout`. `AClientWithALowLimitIsShed` is the expected failure.
- **A starved borrower still spends about half a core more than a local cache.** It moves 10 MB/s of segments each way, because the market exchanges 15 to 27 of its pages a second. Its control thread takes 0.1 cores, and its maintenance 0.3 instead of 0.16.
- **A long drain erodes the remote tier.** A shed item is filled again at home, and then evicted there. After a few seconds only 7,000 gets/s find a remote item, instead of 25,000.

## What changed nothing

Each on 7 or 8 runs, with differences below the noise. None was kept.

| Attempt | Mean latency in the server, ms |
| --- | --- |
| Unchanged | 31 |
| Reads coalesce for up to 8 ms instead of 2 | 26, on machines that lost half as much CPU. A quarter of a round trip was 2 to 3 ms anyway. |
| And chunks of at least 64 KiB instead of 8 | 29. The transfer thread took 0.10 cores instead of 0.12. |
| And slices of 500 µs instead of 100 | 26. It would cost a tenant's neighbors their latency. |
| Maintenance and transfers at niceness 10, or as `SCHED_BATCH` | 31, 34 |
| Workers at niceness -10, which needs a privilege | 27, but uploads fell from 46 to 28 MB/s |

Wrong guess: that `OutSegs` counts the packets of remote reads. It includes the segments of the tunnel's own connections.

## Uploads that stop

The pacer's window was sampled on all links. On healthy borrowers, 2% to 20% of the samples were below the initial 32 KiB, most of them at one or two lenders whose hosts paused: 44% of the samples at one, and under 6% at four of seven others.
The other windows sum to several times the upload rate. But the planner tied all uploads to the slowest link, so such a borrower sent as little as 22 to 54 MB/s instead of 90. With the planner's fix, healthy machines sent 70 to 100 MB/s under the old rule for shedding,
and none stalled. So the pacer is unchanged.
