# A simulator of whole servers

No simulator ran a fleet of real caches, so every bound on a wait or a loss was tested in real time, and the collapse of the main job was found only on 400
machines. `memtide-sim run` runs the production caches, sessions, trackers, market, fence and flow control in virtual time. tools/sim/README.md is its manual.
All figures here are simulated unless marked.

## Options

| Question | Options | Choice |
| --- | --- | --- |
| The server's wiring | A third copy of the effects and reports, beside the two tracker simulators; or the server's own | The server's own. `ControlPlane` and `ManagedCache` were split from their threads, sockets and clock. `wiring_test` lost its listening socket, its blocked maintenance thread and its wrapped `getentropy`. |
| The clock | Replace `steady_clock::now` at link time; or pass the time | Pass it. Only the effects and the measurement of a transfer rate read the clock on this path. Four runs each of five scenarios, in separate processes, gave equal output. |
| The transport | Its connections over simulated sockets; or models around `LinkController` | Models. The connections are bound to Asio's sockets and timers. So the chunk loop, read deadlines and suspicion exist twice, and a change to them must be ported. |
| The links | An own model; or the benchmark's | The first version had its own. With the benchmark's, one workload file runs both on real processes and here. It polls all hosts for each packet, which was 2% of a run with 32 servers. |
| The client | A new one; or the benchmark's | The benchmark's. `OpenLoopClient` is its scheduling without sockets. |
| Lost items | The server's counters; or an audit | Both. Without trading, the audit's misses equal the acknowledged items less the server's count. |

CPU times are rounded from real processes at 813c450: 470 MB/s of demotion and 1,700 MB/s of copying by the cleaner, and 5 to 13 µs for a request. They are not
fitted further. A step takes effect at its start and is charged afterwards, so its rate is right and its latency is too short.

## Does it agree with real processes?

Before the wait rules, `matrix/link_jitter.toml` had a p99 of 3.25 s here and 3.3 s on real processes, one run each. It takes 6 s of CPU for 18 s of virtual time.
Nothing else has been compared.

## The tests, and what makes each fail

Each runs with two seeds, in 0.1 to 2.5 s. The ten tests of scenarios also passed with seeds 1 to 10.

| Test | Fails with |
| --- | --- |
| Fills that outrun the link; a surge on a pausing host | The code before the wait rules: p99 2.5 to 4.1 s and up to 7,788 failed gets. Fills that wait. |
| Carts that outrun the link | The code before the wait rules: p99 2.2 and 2.8 s. No limit on the share of time. |
| Carts within the link's rate | Granted pages never reach the cache |
| A bulk load | No backpressure |
| An owner's burst | No wait for lent pages |
| A lender that stops within its lease | A suspect lender's items count as lost. The code before the wait rules lost 3 items with one seed. |
| A lender that stays stopped | An expired lease's pages are not dropped |
| All lenders stop during a load | The timeout does not end later waits |
| A drain | No notice |

Wrong guesses. An owner that fills in 100 ms never waited, since a remote holder is fenced at once: the test needed a burst of 10 ms and a holder on the owner's
server. Two mutations survived the first tests, those of the dropped pages and of the timeout, and added one check and one test.

## The search

| Version | Scenarios | Wrong value | Loss | Stall | Slot queue | Read queue |
| --- | --- | --- | --- | --- | --- | --- |
| The first wait rules, with the old pacer | 200 | 0 | 2 | 0 | 17 | 11 |
| With the new pacer | 200 | 0 | 0 | 1 | 13 | 20 |
| The wait rules as they landed | 300 | 0 | 0 | 1 | 1 | 30 |

- A segment's bytes since the last retrieval made a loader, and three sets of 100 KiB reach that. Ordinary connections then got backpressure without a budget.
- Reads of 100 KiB on an idle link of 300 Mbit/s stopped the transfers, and one write waited 544 ms for read-backs.
- Still open: a connection executes at most 128 KiB of input for each remote round trip. With sets among its gets it saturates at 13 MB/s on a link of 10 ms, where it would
  keep up without trading. That explains the read queues of seeds 113 and 118; the others were not examined.
- The first generator let carts follow a bulk load, whose backlog then counted as a queue of the carts.
