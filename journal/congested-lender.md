# A congested lender

## Problem

On 400 machines one donor's link was the limit, and the fleet's p99 rose from 3 ms to 90 to 262 ms. The donor's counters
show what it carried 20 s into the spike: 33 MB/s of item reads and 47 MB/s of read-backs out, and 38 MB/s of uploads
in. So two thirds were page transfers, and I had blamed only the uploads. Each borrower's TCP connection filled the
queue for itself. On 50 machines item reads were four fifths of the traffic, and p99 was 38 ms.

`faults.congested_lender` reproduces both on one machine. Its figures below are from one run each, on virtual machines
with 4 to 8 cores. The cluster figures are from `machines_400.toml`, cut before the partition, on 80 machines. Each
cluster had another donor machine, whose speed changes the results by more than most of the variants do, so only rows of
one cluster compare well.

## Design

The lender grants turns, since it alone sees all borrowers, and a window bounds the queue whatever their number. Two
options were not built. Pacing at the borrower needs less than one page in flight for each of 400 borrowers, from a
signal that includes the borrower's own noise. Small socket buffers would limit an uncongested link too, and do nothing
for a page that fits in one.

A turn costs one round trip. An uncongested lender grants 50 ms at a time, so pipelining remains: the three overflow
cases ran at 0.99, 1.00 and 1.00 of their earlier throughput (`remote --filter overflow --baseline`), and
`page_io_benchmark` wrote 1.44 to 1.80 GiB/s against 1.13 to 1.69. `faults.slow_lender` was unchanged, except for 19 and
20 misses/s against 10 late in the `loss` fault, in two runs. A later loss of overflow throughput was not caused by the turns:
see the fourth pass in data-path-tuning.md.

## On one machine

The links were a third faster than in the final scenarios, because item reads then moved 1.5 times their size.

| Step | Scenario | p99 (ms) | Finding |
| --- | --- | --- | --- |
| Before | `turnover` | 1,300 to 5,200 | The clients fall behind |
| Turns, with a delay target of 2.5 ms | `turnover` | 6 to 7 | 18,700 misses/s, against 18,500 on an unlimited link |
| The same | `drain` | 5, against 100 | 12,700 misses/s against 16,900, since no read fails |
| The same, and no grants while the link is full | `item-reads` | 790 to 1,300, against 3,700 to 16,000 | Pages that are already granted fill up, and the link stays overloaded |
| A lender also recalls 1/32 of its pages at a time | `item-reads` | 8 to 9, after 36 to 68 | 25,900 misses/s; the link could serve enough hits for about 19,000 |

- A fixed suspension of 2 s let all waiting demand in at its end: the lent pages doubled, and p99 reached 2.6 s. The limit
  now grows with the cube of the time.
- Raising the price was not built. A price moves demand only if another lender has memory, and a refusal does that too.
- A writer waits up to 10 ms for an upload before it evicts, which with queued transfers blocks its worker again and
  again. It no longer waits for a congested lender. I did not measure this alone.
- The first delay samples included the time that both threads waited for a CPU. With 73 servers on 3 cores the donor then
  lent 18 MiB instead of 190, and misses tripled. With the kernel's arrival times on both sides, misses were as on 6 cores.

## On many machines

| Cluster | Variant | p99: spike, steady, donor's surge (ms) | Database reads, millions |
| --- | --- | --- | --- |
| 1 (`machines_50.toml`) | No turns | 20, 28, 34 | 8.1 |
| | Four fifths of the samples under 2.5 ms | 15, 32, 35 | 9.7 |
| 2 | No turns | 62, 52, 87 | 12.9 |
| | A fifth of the samples under 2.5 ms | 32, 38, 29 | 14.6 |
| 3 | No turns | 170, 108, 41 | 14.3 |
| | A fifth under 5 ms | 77, 74, 81 | 14.2 |
| | The same, and one waiting transfer for each borrower | 64, 79, 46 | 14.4 |
| 4 | No turns (f547fa6) | 83, 81, 59 | 13.5 |
| | A fifth under 5 ms, and a faster decrease above 10 ms (a6ef76b) | 67, 68, 48 | 15.5 |
| 5 | A fifth under 5 ms, one waiting transfer, and a turn after 1 s at most (5c38f21, chosen) | 49, 58, 53 | 13.1 |

Wrong guesses:

- That what suits a rate limit suits a tunnel. The tunnels' delay is jitter from CPU contention, and their throughput
  grows with the queue. In cluster 1 the window fell to 1 with no gain in latency. A standing queue raises even the
  shortest delays, so the window now follows a low quantile.
- That the 50-machine p99 came from queued transfers. The donor's median delay was 1 to 5 ms even with one transfer at a
  time, and p99 stays above 14 ms after the donor has recalled most of its pages. A batch waits for the slowest of several
  lenders, on machines that lose up to 40% of their CPU time.
- That one waiting transfer for each borrower was useless, because cluster 3 showed no gain. Its window stayed near 15. In
  cluster 4 the window collapsed, every transfer of a tenant came to wait at the donor, and uploads to the other lenders
  fell from 140 to 37 MB/s. The donor served as many reads as before: the lost hits were all elsewhere.
- That pages at a backlogged lender could simply not count as free. The market then bought more of them, the recalls took
  (I infer) only empty pages, and `item-reads` had a p99 of 0.6 to 2 s. They now count for the market and not for the cleaner.

The chosen constants put hits first, and cost latency on a link with a fixed rate: `turnover` has a p99 of about 18 ms
instead of 7.

## Open

- A recall's notice of 400 ms is shorter than the wait for a turn. In cluster 5 borrowers lost 183 pages a second during
  the donor's surge, against 9 to 102 without turns, and a read-back of a fenced page still crosses the link as zeros.
- The delay is sampled only by transfers. A link that item reads fill without any transfer is left to the rules for slow
  lenders.
- Only pages of 128 KiB were measured under congestion. One page of 1 MiB occupies a link of 1 Gbit/s for 8 ms.
