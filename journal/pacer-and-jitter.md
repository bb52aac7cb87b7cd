# The pacer on a link with jitter

## Problem

On 400 machines the window stayed near 34 KiB, which is 20 of the link's 150 MB/s. Any late chunk halved it, and with jitter most chunks are late.

## The rule

Only a standing queue shrinks the window: every sample of three round trips must exceed the target, beyond the jitter. The jitter is twice the mean fall
of the delay between round trips, since a queue that is being fed does not fall. One window, which below 2 KiB becomes a gap, replaces the window, the gap and
`ConstantDelayDetector`. The gate's gain now decays until the gate is off, where it stayed at 1/64 for 60 s.

## Measured on real processes

| Case | 813c450 | Now |
| --- | --- | --- |
| Uploads at 150 MB/s, 2 ms and 2 ms of jitter, MB/s in each second of three alternating runs | 21 to 36 | 131 to 149 |
| Row `link_100mbit`, p99 of three alternating runs, ms | 5,436, 5,033, 5,436 | 37, 524, 2,382 |
| `remote_latency`, `full-lender`, p99 of fill and turnover, ms, one run | 1,329 and 4,823 | 7.2 and 2.9 |
| `full-borrower`, likewise | 5,413 and 9,675 | 1,934 and 2,600 |

"Now" includes the new rules for writers' waits. The pacer by itself gave 122 to 145 MB/s (bytes packed for upload), 1,945 and 1,060 ms at the full lender, and 2,621 and
4,580 ms at the full borrower, in one run each.

## Simulated

The link of `link_controller_test.cpp` has 125 MB/s. Cells are before / after.

| Case | 1 borrower | 32 | 400 |
| --- | --- | --- | --- |
| 2 ms and 2 ms of jitter: transfers' share of the link, of 0.9 | 0.03 / 0.87 | 0.80 / 0.90 | 0.88 / 0.90 |
| The reads' p99 there, ms (idle: 9) | 9.2 / 13.7 | 11.2 / 16.6 | 12.0 / 16.6 |
| The same with pauses of 20 ms for 30% of the time: share | 0.03 / 0.72 | 0.63 / 0.80 | 0.64 / 0.79 |
| 2 ms of jitter begin on a path of 0.1 ms: share | 0.00 / 0.79 | 0.01 / 0.80 | 0.13 / 0.81 |
| Reads shed there, % | 0 / 0 | 69 / 5.7 | 24 / 0.3 |
| No jitter, reads at 40% and transfers: p99, ms | 1.0 / 1.3 | 1.3 / 1.5 | 5.0 / 6.7 |
| Reads at 150%: p99, ms | 2.4 / 2.4 | 2.0 / 2.2 | 3.4 / 3.8 |
| The same with jitter | 12.9 / 15.3 | 13.1 / 16.2 | 14.6 / 17.2 |
| Reads at 300% | 5.4 / 7.2 | 2.2 / 2.7 | 4.5 / 16.4 |

So in the model a full link's queue is somewhat longer than before, and more than three times as long with 400 borrowers at 300%. Their shedding makes the delay fall, which passes for jitter.

| Option | Result |
| --- | --- |
| No estimator: a run's minimum delay less half of its largest fall | Good for dense samples. A borrower whose transfers have stopped has sparse samples and sees no falls, so it sheds 17% to 25% of its reads beside the others' transfers, 15 s after an overload. |
| Freeze the estimator while the gate is on, or subtract the closed time from a fall | The same trap: a gate that turns on by mistake never learns the jitter, and sheds up to 75% |
| Subtract the jitter also from the delay that closes the gate | One borrower at 150% has a p99 of 3.5 ms, and at 300% of 13 to 16 |
| Take three standing queues under a high gain for a longer path | 32 and 400 borrowers at 300% adopt their own queue: p99 of 5 to 8 s |
| Only reads, and not chunks, close the gate | 400 borrowers at 300%: 7 s |
| The gate waits 20 targets, and not also 45 base round trips | It fires on a queue that other borrowers' pacers are about to remove, and sheds up to 90% after an overload |
| Cut the window in proportion to the delay, or resume faster after a stop | No gain behind a token bucket. The cause was growth with each 0.1 ms round trip of a burst, so growth now waits for the target round trip. |

That wait first scaled with `read_timeout`. At the 20 s of `page_io_benchmark`, uploads fell from 2,200 to 500 MB/s, so it is bounded.

The constants were chosen on this model, whose runs with 400 borrowers are chaotic: with 35 base round trips instead of 45, one test misses its bound by 3%.

## Open

- **Back-to-back batches.** In `link_100mbit` each client connection starts many reads at once. A trace shows the delay rising from 0 to 80 ms and falling to 0 with each batch,
  separately in each worker's socket. No queue stands, and the backlog is in the clients' sockets. The transport sees the same from one client's large multi-gets, which must not be shed. Only
  the front end can tell them apart (overloaded-connections.md). `full-borrower` sheds nothing either; I did not trace it.
- **Sudden jitter** of 6 ms on a path of 0.1 ms raises the minimum delay too, and looks like a queue to both detectors. Up to 98% of the reads are shed (813c450: 100%). By the code, that ends
  when the base expires, within 60 s. On a path of 2 ms the same jitter sheds under 1%, but 32 borrowers then transfer at only 8% of the link.
- A link that opens behind a queue takes that queue for its base.

## Tests

`JitterIsNoFullLink` requires half of the link instead of a tenth. `test_full_link_sheds_reads_and_loses_no_page` is again as before ad5565a, without a cap on `max_remote`.
With 14 borrowers it passed 31 runs of 31. In the 20 that counted them, the donor made 13 to 54 recalls, and no page was lost.
