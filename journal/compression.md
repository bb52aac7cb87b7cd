# Compression

## Problem

Trading had reached the optimum on the benchmarks, so further reads could only be saved by storing fewer bytes. The
constraint that shaped everything: a dictionary may hold no 16-byte string that fewer than 32 keys have.

Ten corpora were fixed before any tuning (docs/compression.md). Every choice below used the first five only. Ratios are of
value bytes, on the last quarter of each corpus, with 2 or 3 bytes of header. Times are thread CPU on a busy machine, and
vary by a factor of two.

## The trainer

zstd's trainer copies pieces of single samples, so it cannot be used. Ours counts, for each 16-byte and 8-byte string, the
samples that have it, takes the maximal runs of frequent strings as pieces, and picks pieces by greedy set cover. Sample of
8 MiB, content of 128 KiB, level 3:

| Trainer | carts | requests | packages | manual | catalog | Geometric mean |
| --- | --- | --- | --- | --- | --- | --- |
| No dictionary | 3.36 | 1.29 | 1.64 | 3.59 | 11.59 | 3.12 |
| zstd's, which leaks | 7.56 | 8.68 | 3.37 | 5.21 | 14.70 | 7.01 |
| Runs of 16-byte strings, trimmed to what is new | 6.45 | 6.19 | 2.99 | 4.65 | 13.44 | 5.95 |
| The same, and pieces of 8 to 15 bytes | 6.41 | 6.18 | 3.13 | 4.90 | 13.48 | 6.06 |
| Not trimmed | 7.16 | 8.39 | 3.27 | 5.00 | 13.85 | 6.71 |
| Not trimmed, and 64 bytes added to each piece's cost (chosen) | 7.29 | 8.55 | 3.30 | 4.97 | 13.93 | 6.77 |

So privacy costs 3% at level 3, and 5% at level 6 (7.56 against 7.98).

Wrong guesses:

- Trimming a piece to the bytes that it adds looked like an obvious saving of space. It lost 10%, since one long match is
  cheaper than three short ones, and the rule leaves the dictionary short of content anyway.
- One selection over long and short pieces together lost 12% on `requests` for the same reason. Long pieces now go first.
- Pieces that are each frequent are not enough: two of them side by side can spell a string that only a few keys have. A last
  pass finds those and overwrites a byte. Without it, `HoldsNoRareStringThatCommonOnesSpellTogether` fails.

## Levels, samples and sizes

| Level | 1 | 3 | 6 | 9 | 15 |
| --- | --- | --- | --- | --- | --- |
| Ratio, with the second of our trainers above | 5.72 | 6.06 | 6.99 | 7.32 | 7.68 |
| Compression, us/KB | 5 | 6 | 15 | 23 | 138 |

Decompression takes 1.3 to 2 us/KB at any level. Level 6 was chosen. Values above 64 KiB use level 3 without a dictionary, which
bounds a worker's pause, and costs `catalog` 14% (14.2 against 16.4).

| At level 6 | Ratio |
| --- | --- |
| Sample of 1.6, 8 and 32 MiB | 6.48, 7.56, 8.15 |
| Content of 32 and 128 KiB | 7.16, 7.56 |
| Encoder of 189, 285 and 861 KiB | 7.28, 7.46, 7.56 |

The sample's size matters most, because a string needs 32 keys in it. A standing sample of that size would have to be charged to
the tenant. So samples are copied out of the log when a training is due, and freed after it. That also gives one sample for
each key, and leaves `flush_all` little to discard. In the simulator, a sample of a quarter, a half, one and two times a 4 MiB
tenant gave miss ratios of 13.9%, 13.0%, 11.9% and 11.9% on `carts`, and no trend on `packages` and `requests`. It is now a half.
The price is peak memory: the sale's fleet of 64 MiB peaks at 97 MiB with compression and at 78 MiB without.

## One dictionary or several

The five corpora as one tenant, against a dictionary for each, which is what perfect clustering would give:

| Total sample | One dictionary | Five |
| --- | --- | --- |
| 8 MiB | 6.21 | 6.48 |
| 40 MiB | 7.23 (394 KiB) | 7.56 |

Perfect clustering gains 4.5% on five unrelated kinds of values. It would need a classifier, and five times the ids and encoders,
so it was not built. The expected gap was far larger, from dictionaries of a fixed size: at 128 KiB the single one gets 6.89.

## On the set, or in the cleaner

The commit "Try compressing in the cleaner, so that hot items stay plain" stores values plain, compresses the client segments
beyond a share of the capacity, and leaves items plain that were read in the last two epochs. Simulated, Zipf 0.9, 1.2 million gets:

| Corpus, tenant | On the set: miss ratio, decompressions | In the cleaner, 3% plain | In the cleaner, 10% plain |
| --- | --- | --- | --- |
| `packages`, 8 MiB | 15.4%, 991,000 | 16.1%, 562,000 | 16.7%, 543,000 |
| `requests`, 2 MiB | 14.0% to 16.1%, 990,000 | 14.4%, 572,000 | 15.2%, 575,000 |
| `carts`, 4 MiB | 11.9%, 1,032,000 | 31.5%, 335,000 | 31.7%, 334,000 |

It saves 43% of the decompressions, about 1 us for each KB of a hit, and costs `packages` 4% to 9% more misses. `carts` shows a
limit of the cleaner rather than of the idea: it moves chains chunk by chunk, and cannot compress them. All compression would
also run on the maintenance thread, for which writers wait. Compressing on the set won.

## Smaller findings

- The stored form drops zstd's frame and block headers: 2 or 3 bytes remain of 11 or more.
- A tenant of 24 MiB kept 9 MiB more resident than without compression. `malloc_trim` changed nothing. The causes were the
  7 MiB that zstd allocates to compute entropy tables for more than 128 KiB of content, and a compression context that it
  reallocates as sizes vary. With level 3 for those tables in small tenants (1% of the ratio) and a fixed workspace, 4 MiB remain.
- Adding the training's memory to the required overhead refused configurations that had fitted. The sample shrinks instead.
- The CPU budget first began at a third of the time in the run queue, and allowed 10 MB/s. With a load average of 100 on 32
  cores, that cut the density of `carts` from 6.0 to 1.9 times memcached's. With a half and 20 MB/s it was 6.0 at the same load.
- The model test returned stored bytes once, under a sanitizer: `gat` added an expiry to a record of the largest size, which made
  it a chain that the lookup had not copied. It now has a test of its own.
- `faults.campaign --compressible --minutes 3 --lease-term 2` had no violation in 17.4 million operations and 46 rounds of faults.
  55% of the hits were remote, the ratio was about 2, and the tenant that was polled had between one and four dictionaries.

## Not done

Chains are never compressed again, so a chain that is read for ever keeps its dictionary's id. Values above 256 KiB would need a
frame for each chunk. Dictionaries are on the heap: the tenant leaves as many bytes unused, but those stay resident.

## Compression moves off the workers (0.4.0)

The sections above describe compression on each set. That made a compressible 4 KB set cost 8 times memcached's CPU, and a get 1.6 times, also in a tenant that was mostly empty.
The cleaner had lost the earlier comparison because it cannot compress chains. So compression is now a job of its own: it rewrites whole items to survivor segments, and leaves
garbage, which the planner already knows how to free. The cleaner has no compression code.

Measured on real processes, one run each, against 29aa4e5. The last two corpora are Boost's and libstdc++'s and Linux's headers, up to 200 KB each.

| | On each set | In the background |
| --- | --- | --- |
| Items by pool, against memcached: `carts`, `requests`, `packages` | 5.86, 4.40, 3.37 | 5.78, 4.38, 3.32 |
| Headers in 4 MiB; in 2.7 MiB | 7.73; 5.50 | 7.21; 4.92 |
| A sale on `carts` and source files: reads with and without trading | 33,726 and 33,807 | 33,726 and 33,726 |
| The same in a fleet of 20 MiB | 65,850 and 99,196 | 66,154 and 99,894 |
| Its last 5 s, with trading | 675/s | 706/s |
| A get of one hot 200 KB value in an empty tenant, CPU | 6 times memcached's (at 813c450) | 115 us, against 99 with compression off |
| The same value, compressed in a full tenant | | 61 us, against 106 with compression off, on a busy host |

The headers miss the target of 5%. My guess is that one plain value is up to 7% of such a tenant, and displaces that much before it shrinks. I first blamed chains whose last
chunk stays in an open segment; trying them at the first chunk too gave 7.21 instead of 7.17.

| Decision | Alternative, and why not |
| --- | --- |
| No write waits for compression | Backpressure on loaders, as for a link, would keep a fast load that fits only compressed. It makes a full tenant's sets ten times as slow. The changelog has the upgrade step. |
| It starts at three quarters of the local pages | Always: every hit decompresses, for no gain in a tenant with free pages |
| One cache of decoded values for the process, of 2 MiB | One of 1 MiB for each worker took a 16 MiB tenant with 16 workers 1.6 MB over its memory budget. Rewriting hot items as plain needs a measure of heat that an index entry lacks. |
| A new dictionary queues all local segments again | Without one, short values all fail, and the backoff then skips the whole backlog before the first training ends |
| Samples are values whose CAS token is recent | The newest segments of a full tenant are mostly survivors in the old format. Without the filter, new rows of `TheDictionaryFollowsANewFormat*` take 211 bytes instead of under 82. |
| Curves count a plain value at the recent ratio of its size | Otherwise an item that is never read would keep its plain size there. Not measured alone. |

Compression gives an item a new place in the order of demotion, though not in that of eviction. A few compressed items in an open survivor segment can so stay local for several passes.

### Replaced tests

| Test | Now |
| --- | --- |
| `CpuBudgetTest` | Deleted with `CpuBudget`. `AFastWriterWaitsForNoCompressionAndItsRowsAreCompressedLater` covers the outcome. |
| `BacksOffOnIncompressibleValuesAndRecovers`, `CompressesAMinorityAmongIncompressibleValues` | `CompressionBackoffTest` and `SamplesFewIncompressibleValuesAndRecovers`, with the same bounds |
| `DisablingItKeepsStoredValuesReadable` | No longer expects plain values from `compress_value`: the maintainer checks the setting, which `test_reload_turns_compression_off_*` covers |
| Tests that set one value and expected it compressed | They call `compress_stored_values` first. `EveryCommandSeesThePlainValueInBothTiers` has more filler and leased pages, and `AFlushDiscardsTheDictionaries` more rows. |
| `test_dictionary_is_trained_reported_and_flushed` | Checks a sample of old rows instead of the first, which a full tenant may evict |
| `test_compression_stays_within_a_small_budget` | 80 values instead of 4, so that it compresses. The concurrent one is no longer expected to fail. |
| `test_python_clients.py` | Its items are incompressible, since it requires that they are demoted within one pass |
| `SlowClient::upload_bytes` | Lets time pass while it is blocked. It spun without an end when the upload happened to be the waiting writer. |

## Loaders wait for compression

With no write waiting, a load that fits only compressed lost acknowledged items that 0.3.0 kept. A loader now leaves a margin of free slots while plain values are queued,
the recent ones have shrunk by an eighth, and the tenant does not evict in any case. The planner does not see it as a waiting writer, so it keeps compressing.

Measured with one pipelined connection and JSON of 2 KB, on a loaded machine:

| Load | Build | MB/s | Lost | Slowest batch of 200, ms |
| --- | --- | --- | --- | --- |
| 160 MiB into 64 MiB, offered at 100 MB/s | 813c450 | 57 | 0% | 22 |
| | db2d6f4 | 100 | 38% | 9 |
| | Loaders wait, two runs | 65, 84 | 0% | 223, 131 |
| 1,280 MiB into 512 MiB, 8 workers | Loaders wait for one thread | 95 | 0% | 132 |
| | For all four job threads, on quieter CPUs | 313 | 0% | 101 |
| | 813c450, on those CPUs | 80 | 0% | 8 |

| Option | Why not |
| --- | --- |
| Loaders of an evicting tenant wait too | Its sets would stay ten times as slow for ever. The price: a load into a tenant that is already full keeps fewer of its items. Not built. |
| Loaders wait for the first training | Its thread has a low priority, so incompressible loads would slow down on a busy host. Not built. |
| Recompression counts towards the saved share | After a new dictionary the share fell, the loader was released, and its waits then kept compression from raising the share again |
| One margin for the link and for compression | The planner restores the larger one only while it compresses, so a loader would wait for its timeout |

`AFastWriterWaitsForNoCompression*` was a loader. It now has a get before each set, with the same bounds.

## Figures of release 0.2.0

Measured on real processes over loopback, on a busy 32-core AMD EPYC, with `memtide-bench density`.

Release 0.2.0, which compressed on each set, also measured these. Its median over ten corpora was 4.1 by pool, and 3.4 over the five that were not used for tuning.

| Corpus | Content and source | By pool |
| --- | --- | --- |
| `manual` | The HTML pages of `postgresql-doc-15` | 4.6 |
| `catalog` | The JSON documents of PokeAPI/api-data up to 200 KB, without white space | 14.7 |
| `fragments` | The HTML sections of `python3.11-doc` | 5.9 |
| `carts` | As php-memcached compresses it by default | 2.0 |

The sale:

```sh
build/bin/memtide-bench run bench/workloads/corpora/real-value-sale.toml --corpus-directory DIRECTORY --sequential
```

A tenant of 24 MiB in a fleet of 64 MiB reads 190 MiB of `carts`, `fragments`, `manual` and `catalog`, with a Zipf exponent of
0.9. The table has release 0.2.0's database reads in one run, relative to one memcached with all of the fleet's peak resident memory.

| memtide | Steady state: the last 20 s | The whole sale of 60 s, from an almost empty cache |
| --- | --- | --- |
| Neither trading nor compression | 1.11 | 1.08 |
| Trading | 0.53 | 0.64 |
| Compression | 0.10 | 0.37 |
| Both | **0.04** | 0.33 |
| Both, and the client compresses as php-memcached does | 0.13 | 0.64 |

With source files in place of the last three corpora, background compression read as much as compression on each set, and 0.5% more in a fleet of 20 MiB.
