# The search for losses against LRU

## Problem

0.1.0 beat memcached on all 27 bundled workloads, and missed 97% of the gets on one that nobody had written: a value that
is stored, and read once a little later. Hand-written workloads share their author's assumptions. Here those were that every
set follows a miss, that popular keys exist, and that values are much smaller than a page.

## Design

| Question | Options | Choice |
| --- | --- | --- |
| What a seed produces | A `Workload` and a writer for it; or the text of a workload file | The text, which the ordinary reader parses. There is no second path that could differ, so a worst seed replays exactly. |
| Mixtures | More shares in one traffic table; or several sources in a tenant | Sources. Sizes, TTLs and fills differ between kinds of item, and shares cannot express that. |
| Keys of a source | Interleaved; or a range each | Ranges, with a Poisson bound on the new keys. Interleaving multiplies every per-key array by the source count. |
| The reference | A linked list; or the optimum's Fenwick-tree stack | The stack, so that there is one LRU. Both references together took 10% of a profile of 12 seeds. |
| Calls into the cache | A driver of its own; or the tests' harness | The harness. Waiting, remote reads and chained values are then handled once. It copies each hit, which costs as much as verifying it. |
| The first turnover after a change | Excluded from the bounds; or included | Included, and also reported alone. Excluding it would hide a slow adaptation. |

The distributions were written once, from the list of kinds of traffic, and were not changed after the first run. Run time
sets two of their limits: a tenant holds at most about 200,000 items, so large tenants have large values, and 85% of the
tenants have under 128 MiB. The search therefore says nothing about an index of many millions of entries. A few seeds have
only some hundred gets, where a handful of misses decides a bound.

## The cache of 0.1.0 (simulated)

Seeds 1 to 300, without the 9 above 1 GiB:

| Figure | All | Local | Borrowing |
| --- | --- | --- | --- |
| Workloads | 291 | 201 | 90 |
| Within 1.05 times plus 0.2 points | 85.6% | 86.1% | 84.4% |
| Within 1.15 times plus 1 point | 93.5% | 94.0% | 92.2% |
| Misses against LRU at equal memory, geometric mean | 1.053 | 1.050 | 1.060 |
| The same in the first turnover after a change | 1.123 | 1.155 | 1.054 |
| Bytes copied for each byte written | 2.93 | 2.74 | 3.36 |
| Page bytes transferred for each byte written | 1.19 | 0 | 3.85 |

The sixth seed already found the loss above: 44% misses where LRU has none. The copying had not been noticed before. It
reached 10 bytes for each byte written.

## Values

Values used to be slices of one 1 MB random string at 16,384 offsets, which a dictionary would learn. A value's body is now
a fixed random block of 1 KiB, XORed with a hash of the key, the version and the block's position. That needs one hash for
each KiB, and zstd at level 12 cannot shrink 1 MiB of such values. The version is masked too, since a counter compresses.

A corpus's record is stored without a header, since 8 random bytes would be a quarter of a compressed web request. The price
is that an overwritten record cannot be told from the current one.

A test of that case found an old fault in the checker. A delete recorded the tenant's latest version as the key's
acknowledged one, so a value that survived its delete passed if its set was the tenant's most recent.

## Density: two wrong measurements

Both systems were first overfilled with the corpus at one size, and their hits counted.

| Method, without compression | Carts, against memcached | Web requests |
| --- | --- | --- |
| Both overfilled, items counted | 1.47 | 1.62 |
| memcached with 512 MiB of values of the same sizes | 1.50 | 1.35 |
| Items weighted by their bytes | 1.12 | 1.34 |

In 8 MiB memcached loses much of its memory to partly filled slab pages, which a production cache does not. And memtide's
eviction prefers small items, so it held 93% of the carts in memory for 75% of their bytes.

## The new cache (simulated)

docs/benchmarks.md has the run on seeds 1,000,000 to 1,000,999, which are therefore used: take the next report from other
seeds. An earlier build on seeds 500,001 to 500,800 had 99.2% within the first bound, and one seed over the second: 500727,
with 263 gets, of which it missed 20 and LRU none.

Miss ratios on the real traces, in one pass from an empty cache:

| Trace | Tenant | 0.1.0 | `4601156` |
| --- | --- | --- | --- |
| Twitter 52 | 8, 16, 32, 64 MiB | 14.94, 13.18, 11.84, 10.70% | 14.57, 12.94, 11.68, 10.81% |
| Twitter 52 | 16 MiB and 32 MiB borrowed | 10.98% | 11.13% |
| `orm-busy`, 2 KiB values | 8, 16, 32, 64 MiB | 15.82, 11.70, 7.66, 4.07% | 15.00, 11.21, 7.45, 3.94% |
| `orm-busy`, 2 KiB values | 16 MiB and 32 MiB borrowed | 5.48% | 5.31% |
| `web07`, 2 KiB values | 8, 16, 32 MiB | 38.32, 32.56, 27.71% | 38.01, 32.65, 27.81% |
| `web07`, 16 KiB values | 16, 32, 64 MiB | 48.18, 43.20, 38.31% | 46.07, 41.96, 37.72% |

The table "One tenant against LRU" in docs/benchmarks.md was simulated at 09d8275.
