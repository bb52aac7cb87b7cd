# The miss ratio curve estimator

## Problem

The market needs each tenant's gain and loss per page within tens of milliseconds of a surge in a small test, and from a
few samples a second at production size. The request path can spare a few nanoseconds for it.

## Design, and what was not built

- **Generations instead of a tree.** An exact stack needs a Fenwick tree and periodic compaction. Here a key stores the
  number of the generation of its last access, and about a hundred generations store byte sums. An access is one hash
  lookup, and a key costs 21 bytes. Distances are off by up to 5%, less than a bucket. The tree was not built.
- **Count misses, not hits.** In a hash sample, one hot key moves the hit ratio by its whole share. The curve is the sum of
  the distant reuses divided by the cache's exact get count, so hot keys do not matter, and distances under 1/32 of
  the size are not counted at all.
- **So hot keys can be dropped early.** A hit on a key in the head generation changes nothing. A per-thread filter
  removes such hits before any shared write.
- **The window follows the traffic.** Intervals merge as they age. A Poisson likelihood test on eleven series cuts the
  history at a change by a factor of 2. During a surge the window covers only the last quarter of the frontier's advance,
  since older intervals could not have seen the larger distances.

## Cost

One thread, batches of 32 hits, the hottest key forced into the sample, thread CPU time per request:

| Tenant | Item | Sampling rate | Uniform | Zipf 0.99 | Zipf 1.5 |
| --- | --- | --- | --- | --- | --- |
| 32 MiB | 150 B | 0.027 | 3.5 ns | 3.3 ns | 6.1 ns |
| 32 MiB | 1,100 B | 0.20 | 14.1 ns | 11.7 ns | 7.8 ns |
| 1 GiB | 150 B | 0.003 | 0.7 ns | 1.8 ns | 5.9 ns |
| 1 GiB | 1,100 B | 0.025 | 2.5 ns | 4.4 ns | 7.0 ns |

Small tenants with large items pay the most, because they need a high sampling rate for a usable curve.

## Wrong guesses

- The first version detected changes in rates per second. A stall of the load generator changes every rate, which would
  have erased the history and made a donor's pages look idle. Changes are now detected in shares of the traffic. This was
  found by reasoning, before any run.
- The traffic rate first averaged over the last 1,000 requests, so a silent tenant's price decayed as 1/t and never
  became idle. Five seconds of silence now mean a rate of zero.
- Extrapolation assumed that cold misses always become reuses later. Carts with a 4 s TTL held 106 pages for 88 MiB of
  items, since their frontier never advances. The extrapolated rate is now scaled by how fast the frontier grows, and
  they settle at 92 to 94 pages.
- That scaling assumed a frontier that only advances. Expiry in whole seconds made it a sawtooth, and a short window on a
  rising edge saw a growing working set. The frontier is now a high-water mark until the next surge.
- Extrapolating a donor's last few cold misses put a small price on all of its cold pages, which hid them from credit.
  Below 1% of the gets, nothing is extrapolated.

## Accuracy

docs/trading.md has the figures. The product page trace has only 76,118 requests, nearly all in the transient of a cold
start, and at first reached 0.013 with the worst of five samples. There were two causes.

**The metric was biased.** With every key in the sample, the error over the trace was still 0.009, while each curve was
within 0.0003 of its window. The mean of overlapping windows counts the cold start many times. Joining disjoint windows
gives each request the same weight.

**The sample was smaller than its memory allowed.** The rate was capped at a quarter of the key limit for each tenant size,
to save time on the request path. That matters only at high request rates: an event costs about 70 ns. The cap now applies
once a second has had 100,000 sampled events.

| Product page trace, five samples | Sampling rate | Error in a window | Error over the trace |
| --- | --- | --- | --- |
| Before | 0.39 | 0.006 to 0.012 | 0.007 to 0.013 |
| Corrected metric | 0.39 | 0.006 to 0.012 | 0.001 to 0.009 |
| Twice the cap, old metric (dropped: doubles every tenant's cost) | 0.77 | 0.003 to 0.004 | 0.006 to 0.012 |
| Corrected metric, cap only at high event rates | 1 | 0.0003 | 0.0001 |

The same change took the window errors of the Twitter trace from 0.003-0.004 to 0.002-0.003, and of the e-commerce trace
from 0.007-0.008 to 0.006-0.007; the key limit bounds both. The memory limit is unchanged, but a quiet tenant is now more
likely to reach it, and a sweep of its table is longer and rarer. A tenant above the event budget has the old errors.
