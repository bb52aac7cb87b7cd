# How memtide is measured

The figure that matters is database reads during a surge, relative to static memcached at equal resident memory. This
entry records why `memtide-bench` measures it as it does. All numbers are from real processes on one busy 32-core VM at
a load average of 15 to 140, so they justify choices of method and are not product figures.

## Same requests for every system

Options were to record a request file, or to generate requests from a seed. A recorded 1,000-server run has about
20 million requests and would have to be copied to every load machine. `RequestStream` is instead a pure function of the
workload, which also lets the optimum replay it twice with no storage. The samplers are written out because the standard
distributions differ between libraries, and `absl::zipf_distribution` rejects exponents up to 1.

Check: on the example in docs/workloads.md, where idle memory covers the whole sale, two generators against eight
servers counted 108,291 database reads and the offline optimum 108,266.

## Verification without a copy of the data

The first design checked a hit against the version that was current when the get was sent. That needs a rule for every
mutation in flight. Checking when the reply arrives is simpler and stricter: each key stays on one connection, replies
are ordered, so the only legal version is the last acknowledged one. Fills get new versions too, or a stale copy of a
refilled key would pass. Sets that are in flight when a connection fails stay legal for ever, since a paused server can
apply them after later ones.

This cannot find races between clients on one key. The history checker in tests/faults does that.

## Open loop, with a bounded window

At most 512 requests are outstanding on a connection. The rest wait, their wait counts as latency, and they fail after 2 s.

Wrong guess: that this window makes repeated misses on one key negligible. It does for independent Zipf draws, but real
traces repeat a new key within a few rows, and batching puts those rows into one multi-get. On the Twitter trace, a fleet
that evicted nothing had 821,000 misses against the optimum's 498,000, which read as 38% of the gain captured. Modelling
batches in the optimum would have left the repeats across batches, whose number depends on the machine's latency. The
client now coalesces them, for every system, and reports their count. This hides the stampede that a slower cache causes
for clients that do not coalesce; the `coalesced` column shows its size. Afterwards the same fleet had 499,775.

Wrong guess: that the generator would be the bottleneck of a five-system demo on 2 cores. The first demo had 2.6 million
requests of 2 KiB for each system. With two memcached systems at 3.3 times that rate, 370,000 and 460,000 gets timed out.
A profile of the static system put 72% of the CPU time in memcached (21% in its LRU maintainer threads) and 28% in the
generator, and the largest entries were wake-ups and context switches, not verification. So the demo got fewer, larger
requests: 1.1 million of 4 KiB in batches of 64. All five systems then ran concurrently in 50 s on 2 cores, using 63
CPU seconds.

Concurrent and sequential execution need the same CPU time. Sequential systems would have had 11 s each, too short for
donors at 1,000 gets/s to show their working sets, so the demo is concurrent and its latencies are not comparable.

An overloaded baseline flatters memtide: at a load average above 100, pooled memcached had 1.4 times static's database
reads on `small_values`, and requests were sent up to 2 s late. Reports therefore name each system that fell behind, and
such a result is never cached.

## Equal memory

| Option | Problem |
| --- | --- |
| `-m` equal to the tenant size | Ignores both systems' fixed memory, which matters at 32 MiB: static memcached had 477 MiB of anonymous RSS for 460 MiB of `-m` |
| Equal total RSS | Counts shared libraries once for each process: 90 MiB of the demo fleet's 584 MiB |
| Equal anonymous RSS (chosen) | Needs memtide to start first |

In the demo this gave static memcached 471 MiB of `-m`, and anonymous RSS of 489 MiB against the fleet's 494 MiB. The
remaining 1% is buffers that memtide allocates after the prefill, which a concurrent run cannot know in advance. On
busier workloads it reached 5%, so the report says when it exceeds 3%, and published figures need a sequential run.

## The optimum

- Stack distances are exact, from a Fenwick tree over last-use order that is compacted when full, so its memory follows
  the keys and not the requests. A curve alone is not enough: it credits a tenant with items that it lost in an earlier,
  smaller phase. The curves only choose the allocation, and a second replay counts the misses.
- Concave hulls alone lose up to one cliff at the end of the budget, which is the whole gain in an 8-server workload.
  Dynamic programming is exact but quadratic in pages. The allocator uses hulls down to the last 4,096 pages and dynamic
  programming for those. Tests compare it with an exhaustive search, and the hull stage is within 0.1% on 200 random curves.
- Pages without a use in one phase must go somewhere. Leaving them unallocated would discard items that the next phase
  reads, so hits in later phases break ties.
- It is not a bound. On `remote_tier`, pooled memcached had 0.35 of static's reads and the optimum 0.41, because the pooled
  cache ignores floors. On `no_idle_memory`, where trading cannot help, the optimum still had 0.76: that is memcached's
  size classes at 32 MiB. This is why `off` is always reported.

## Prefill

An empty cache would make every tenant a perfect donor. Tenants are filled to 90% with unread keys and then their hot
keys. It is deliberately a plain bulk load, with no reads to tell the estimator what is hot. Its first run found that
trading during a bulk load cost hot items (480 misses/s in the demo's warm-up, against 2 with trading off).

## Data path

- The canned server computes each value from its key, which costs two hashes, so that one client verifies all three systems
  in the same way. It uses epoll directly, because Asio adds a failed read to each round.
- CPU time comes from the processes' CPU clocks, so background threads and lenders count.
- Memory efficiency comes from the hit ratio of uniform gets on an overfilled cache, not from `stats`, so only readable items
  count. For memcached this gave 49%, 73% and 86% at 50, 200 and 1,000 B, in line with the 49%, 73% and 88% that had been
  measured separately.
- A round costs about 12 µs of kernel time on this machine, so the canned server is only 2.9 to 3.7 times as efficient as
  memcached at 16 keys a round, and 4.5 to 4.8 times at 32. Read each ratio to memcached beside the ratio to that roofline.

## Trace reader

Boost.Iostreams' zstd filter was the first choice. A test showed that it returns the first half of a truncated file without
an error, so the reader calls libzstd itself. Fields are split by libcsv.
