# N280: a move's copy made borrowers evict what they wrote

Found by an independent tester (a model). A neighbor of the moving tenant wrote at 12% of a 400 Mbit/s uplink, and lost 60% of its items during a move of 13 s,
beside 446 free leased pages. So did a third server whose only lender was the destination. The command exited with 0.

## Cause

The copy was a plain TCP stream, which keeps a queue at the bottleneck. Page transfers yield to any standing queue above 0.5 ms, so uploads got a trickle until the copy ended.

## Fix

`CopyPacer` sets `SO_MAX_PACING_RATE` on the move's connection from its `TCP_INFO`, every 5 ms. The rate grows until the round trip exceeds its minimum by 0.25 ms,
half of what page transfers tolerate, and then falls by 15% to 28%. It never falls below a quarter of the highest rate measured. Only the sender changes, so the protocol does not.

## Attempts

| Variant | Result |
| --- | --- |
| Pause the copy while the source's uploads lag | Not built. It cannot see the destination's borrowers. |
| A window in user space, as page transfers have | Not built. No event reports an acknowledgement, and the destination would have to answer each chunk. |
| Reduce at each late sample | No loss, but 23 MB/s of a spare 44. The kernel sends 64 KiB at a time and smooths the round trip over eight of those, so one queue caused eight reductions. A falling delay now holds the rate. |
| Wait for two current round trips between changes | In the simulation a growing queue outran that wait, and the rate never fell. It now uses the previous round trip. |
| Reduce after one late sample | 417 to 761 MB/s on an unlimited link with busy CPUs: a busy receiver delays single acknowledgements. It now takes two. |
| No floor; a queue that outlasts eight reductions becomes the base round trip | Passed the simulation and the neighbor's script. But the brief queues of the moving tenant's own uploads added up to 0 to 3 MB/s, and its move had not ended after 190 s. Replaced by the floor, a start that measures the link, and faster growth below half of the peak. |

A wrong guess: with writes at 30% of 1 Gbit/s, the neighbor still lost nearly all items at the end of the move. It did so without a move too, at the same 561 borrowed pages.

## Cost

Real processes in network namespaces with `tc tbf`, on 4 CPUs of a loaded machine, three runs each:

| Link | 0.4.0, MB/s | Paced, MB/s |
| --- | --- | --- |
| 100 Mbit/s | 11.9 to 12.0 | 9.6 to 9.7 |
| 1 Gbit/s | 119 | 104 to 105 |
| Unlimited, 3 GiB | 695 to 906 | 491 to 872 |

Beside the tester's writer, the copy takes 36 MB/s of the spare 44, and no item is lost. A tenant that is itself written and uploaded at 20% of the link
moves in 43 s instead of 22, and keeps all items instead of losing 2,345. The start adds about 0.1 s to a move. Real network cards, fair queues and 10 Gbit/s are untested.
Traffic that does not yield and takes over three quarters of the link still meets a queue.

## Tests

`CopyPacerTest` and `SocketChannelTest.TheKernelPacesATcpConnection`. No process test asserts the absence of evictions, since starved CPUs cause those too.

## A regression: N341, the paced copy fell behind the tenant's writes

Found by an independent tester (a model). With writes of 20 MB/s and a link of 400 Mbit/s, `move` failed after 16 to 30 s with "it changes faster than it can be copied". 0.4.0 took 3 s.

**Cause.** With a token bucket of at most 64 kB, a trace shows a delay of at least 0.2 ms at every rate from 12 to 47 MB/s, probably the transmission time of the copy's own bursts.
That is almost the target, so noise keeps reducing the rate to the floor of 12 MB/s. Rounds then no longer shrink. Other traffic's queue has the same effect.

**Fix.** A round that has gained less than a quarter raises the floor to half of the peak, and the next such round beyond the link's rate. Only later ones count toward the abort.
The step at a half lets a tenant that writes less than that move without a queue. A higher delay target was not tried: it has to stay below that of page transfers, and does not help against others' queues.

**Cost.** The tester's move takes 17 to 18 s, with a pause of 50 ms, or 23 s with a bucket of 16 kB. That is still six times as long as in 0.4.0.
After the second step the copy keeps a queue again, so borrowers can evict during the remaining rounds. A tenant that does outrun the link is refused two rounds later.
The neighbor, the destination's borrower and a moved tenant that writes 20% of the link still keep all items (one run each).

**Tests.** `MoveProtocolTest.SlowRoundsAbortAMoveOnlyAtTheChannelsHighestRate` and `CopyPacerTest.TheMinimumRateRises*`.

Over loopback on an idle machine, `bench/tenant_move.py` copied 0.66 and 0.85 GB/s, against 0.81 and 0.92 at e18035b3 directly afterwards. Another machine had given 1.5 to 1.8 GB/s for 0.4.0.
