# When to compact

Problem: with only 2% writes, a cache that held 60% of a Zipf 0.9 working set missed 1.14 times as often as an ideal LRU
cache, and 1.02 times without the writes. Live bytes were 91% of the memory instead of 97%. A segment was compacted once
an eighth of it was garbage, however idle the cleaner was. The policy had been tuned on caches that hold 15% to 35% of their
keys, where the curve is flat and 6% of capacity hardly shows. A fleet moves tenants to the steep part.

Method: as in journal/eviction-policy.md, with 32 pages, all local. Figures are misses relative to an ideal LRU cache.

| Variant | 50% writes | 2% writes | 10% writes | 2% writes, 80% of the keys fit | Drift, 35% writes | Drift, 3% writes | Sale, 3% writes |
| --- | --- | --- | --- | --- | --- | --- | --- |
| No writes, for reference | 0.95 | 1.02 | 1.02 | 1.14 | 1.02 | 0.97 | 1.01 |
| Threshold 0.125 | 1.03 | 1.14 | 1.13 | 1.41 | 1.29 | 1.09 | 1.02 |
| Threshold 0.04 | 1.02 | 1.02 | 1.08 | 1.22 | 1.29 | 1.04 | 1.14 |
| 0.04, keeping each item's queue position (e0dc128) | 1.15 | 1.10 | 1.21 | 1.27 | 1.48 | 1.10 | 1.05 |
| From 0.03 to 0.25 with the garbage rate (chosen, later from 0.02) | 1.01 | 1.01 | 1.05 | 1.18 | 1.24 | 1.02 | 1.08 |

A fixed 0.03 copies 17 bytes for each one written at 50% writes, and 0.25 misses 1.20 at 2% writes. The copying cost is
rate / t and the memory cost is t, so the best threshold grows with the square root of the garbage rate. A production tenant
with some dozens of overwrites a second stays at the minimum.

**Failed: keeping the queue position.** Compaction moves cold items to the tail, which lengthens their life, so I expected
a sliding compaction in age order to be better. It was worse on six of seven workloads, and I did not find out why. It also
needs another open segment.

**The policy's clock was wrong.** It counted compacted bytes as turnovers, so its windows shrank by the copy factor. At a
threshold of 0.03, counting only freed bytes took the sale from 1.24 to 1.08, and 2% writes from 1.04 to 1.01.

**No gain from retuning eviction.** Over 28 workloads the geometric mean was 0.939. Capping the evicted share of a pass at
0.5 or 0.7 gave 0.959 and 0.946, an early-hit exponent of 1 gave 0.953, probation at 1/16 and 1/4 gave 0.936 and 0.946, and
counting an overwrite as a read gave 0.938.

## What is left

Write-heavy drift missed 1.24 times as often as LRU, which counts a write as a use (1.13 with the
[overwrite bit](eviction-policy.md#overwrites)). Two workloads, a scan beside Zipf
traffic and carts, end in either of two states with remote pages: the scan misses 0.80 or 0.93 of LRU, depending on the page
size and the seed. In the worse state the overflow queue evicts scanned items, whose hit rate is below that of probation's
unread ones, so probation goes on admitting the scan. Removing the rule that admits everything at a negligible rate did not
change that, and made a cache full of unread data miss 1.38 times as often.
