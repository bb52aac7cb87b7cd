# Tuning the data path

Problem: the first complete version reached 2x to 3x memcached's keys per CPU second where 3x to 4x was the goal, and
nobody had measured its tails, its overflow or its scaling on an idle machine. The results are in docs/performance.md.
"Idle" below is a 32-core EPYC VM that ran nothing else, and "loaded" is one at a load average of 20 to 140. All figures
are from real processes.

## Where the time goes

On the loaded VM, 62% to 75% of a worker's samples are in the kernel in every small-value case. The largest item, 15% to
30%, is `_raw_spin_unlock_irqrestore`, which I read as the wakeup of the client thread; polling clients cut the canned
server's unpipelined get from 13.2 to 8.2 us, which agrees. A round is already one `recv`, one `send` and a share of an
`epoll_wait`. In a multi-get of 32, the prefetch loops take 18% and the rest of user space 11%. So the canned server is
the limit for gets, and the headroom was in sets, the cleaner and stalls.

## Attempts

| Change, by itself | Result | Kept |
| --- | --- | --- |
| Prefetch for ownership: `-mprfchw`, a cache line for each shard lock and for `dead_bytes`, prefetches of the log's tail and of the cleaner's scan | Evicting `mg`/`ms`, 6 alternating runs, idle, us/key. Uniform: 1.48 (1.39-1.57) to 1.48 (1.25-1.51). Zipf: 1.68 (1.60-1.86) to 1.64 (1.34-1.82). Loaded: 1.39, 1.43 to 1.12, 1.25, and 1.77, 1.71 to 1.50, 1.70. | Yes, though the idle gain is within the noise |
| The same for records of up to 2 KiB | Not measured alone | Yes |
| Sending a round's replies together after all its reads, to wake clients less often; tried in the canned server | 0.415 (0.41-0.43) to 0.41 (0.39-0.44) us/key, 6 runs, idle | No |
| `-O3 -flto`, 5 runs, idle | 1.04x (uniform) and 0.96x (Zipf) on evicting `mg`/`ms`, 0.92x on multi-gets; every range includes 1 | No |
| A log head for every 64 pages instead of 128, so that 4 workers of a 256 MiB tenant share none; 5 runs, idle | Uniform 0.98x; Zipf 1.09x (1.02-1.35) | No: open segments would waste twice the memory |
| Non-temporal copies for 1 MB sets (glibc's `x86_non_temporal_threshold` at 256 KiB), loaded | 320, 343, 342 to 308, 361, 326 us | No |

I expected far more from the first row. GCC had been compiling `__builtin_prefetch(address, 1)` to a read prefetch, and
4,096 locks shared 256 cache lines. The loaded VM showed 12% to 19% for uniform keys, and the idle one did not confirm
it. All kept changes together give 1.04x to 1.11x on the evicting cases.

Link-time optimization did find two violations of the one-definition rule, `TenantState` and `kProtocolVersion`. It also
needs `-fno-lto` for the dashboard's embedded files.

## Keys were lost while the index grew

One run had 11 failed `touch` commands on a cache with free memory. Counting items after a fill with 2 million keys, on
three cores, showed that every fill lost some: 5, 5, 3 and 15, then 5, 4, 9 and 10. A resize started only at full load,
writers kept filling the shards that it had not reached, and a writer with a full shard waited 10 ms for the whole resize
and then evicted an entry.

A resize now starts with up to 30% of headroom left while pages are free, and a writer waits only for its own shard, for
up to 200 ms. Four fills then lost no key. The two changes were not measured apart. The cost: that fill ends with an index
of 41 MiB instead of 24 to 28, which comes from free pages and shrinks when they run out.

## A saturated borrower evicted data that fitted

480 MiB of 32 KB items in 640 MiB missed 7% to 15% of gets. Logging a sample of evictions showed that 94% happened while
demotion was paused, which follows a writer's wait of 10 ms. The network was not the cause. Two workers shared a log head;
one took each free page for it, and the other went on waiting for a free page although its head had space.

Hit ratio and overflow rate, two runs each, loaded:

| Variant | Hit ratio | MB/s |
| --- | --- | --- |
| Before | 84.5%, 91.5% | 425, 642 |
| A stalled writer also checks its head | 96.0%, 100% | 617, 854 |
| Also compacting remote garbage up to 4 pages ahead | 99.1%, 100% | 764, 987 |
| Also counting only uninterrupted network waits toward the 10 ms | 100%, 100% | 904, 909 |

The last was not kept, because a writer's wait would lose its bound. The idle VM gained less than this table suggests: it
still misses 5%.

## Errors of measurement

- The thread that makes the pool resident took 21% of the samples of one early profile. The benchmark now waits for it.
- In the four-system run, gets were 4% to 19% slower than the baseline's in all eight cases. Runs of the two builds alone,
  in both orders, showed no difference. The order of the systems is the likely cause; that is not confirmed.

## Second pass: prefetching and instructions

The sections above describe the code up to `ff5bedd`. In a multi-get of 32 on the loaded VM, 21% of a worker's samples
were the wakeup of the client, 47% the rest of the kernel, 20% the prefetch loops and 12% the rest of user space. The
arena, with the index, was wholly in transparent huge pages. Whether the host backs them with huge pages is not visible.

Two processes of one binary seem to differ by 10% or more, perhaps through the host's placement of their memory. So most
variants below were compared inside one process: each worker switches variants every 15 or 25 ms, and sums its thread's
CPU time and requests for each. `e1c1039` has that code. Ratios then repeat to about 3%.

### Prefetching

A microbenchmark fetched a random address of 300 MB in 13 ns from a loop of bare prefetches, and in 25 ns with 100
instructions between them. I concluded that a prefetch that misses the TLB holds up retirement, and gave each kind of
prefetch a bare loop over all 32 keys. That saved 11% on the loaded VM. On the idle VM, the first comparison of two
processes showed 0.93x, and I took it for noise. It was not. CPU per key of a uniform multi-get of 32, relative to the
original loops:

| Variant | Idle, 4 runs | Loaded, 2 runs |
| --- | --- | --- |
| Bare loops over 32 keys | 1.09 to 1.18 | 0.89, 0.90 |
| A bare loop for the buckets, records in bursts of 8 | 0.98 to 1.11 | 0.92, 0.93 |
| Buckets prefetched while hashing, records in bursts of 4 | 0.95 to 1.02 | 0.99, 0.92 |
| The same, bursts of 6 | 0.92 to 1.01 | 0.98, 0.92 |
| **The same, bursts of 8** | 0.93 to 1.05; Zipf 0.92, 0.94 | 0.91, 0.92 |
| The same, bursts of 12 | 0.95 to 1.06 | 0.92, 0.89 |

Why long bursts lose on the idle VM is not known; the processor may drop prefetches when its miss queue is full.
Non-temporal prefetches, a fixed three lines per record, and a load instead of the first prefetch gained nothing.

### Instructions

Callgrind, on a session without sockets, per key:

| Command | Before | After | What changed |
| --- | --- | --- | --- |
| Key of a multi-get | 793 | 764 | Short keys and numbers inline; requests built in their batch slot |
| `mg` | 1,224 | 960 | Also: flags are parsed again only if the reply repeats one |
| `ms` | 2,199 | 1,747 | Also: a set uses the slot that prefetching found, and `decide_store` is specialized by inlining |

Against the build before it on the idle VM, 3 runs each, this gave 1.00x to 1.15x on batched gets and 0.94x to 1.09x on
the evicting cases. Of the 764, hashing, addressing and searching two buckets take 284. A fused loop for hits might reach
400 in all, which I estimate at 6% of a multi-get. It would need the cache's internals in the codecs, and was not built.

Counting an overwritten record as garbage after the shard's lock, once per batch, cost 0.90 to 0.98 with 8 workers on ten
hot keys, and 0.98 to 1.04 on uniform keys (loaded, 8 intervals). Doing it right after each unlock gained nothing.

In the end, gets cost what they cost at the baseline, within the noise, and the evicting cases gained 1.04x to 1.39x,
together with the cleaner's changes. memcached's multi-get cost only 3.6 to 3.9 times the canned server's on the last VM,
so no store could have reached 4x there.

### What limits scaling

| Control, idle VM, uniform multi-gets of 32 | Efficiency at 8 |
| --- | --- |
| One tenant | 59% to 65%, in three runs |
| The canned server | 57% to 71% |
| One tenant, with 64 connections for each worker instead of 64 in all | 66%, against 65% |
| 8 separate memtide processes, each with its own clients | 70% to 79% |
| The same, each pinned to 4 cores with its clients | 90% |
| 8 separate canned servers | 76% |
| RSA signatures, on 8 and on 24 cores; the benchmark has 24 threads | 95% and 72% |

The workers are saturated, so the clients are not the limit; each request costs more CPU. Part of that is the VM, whose 32
cores do not give 32 cores' work. The rest appears when every client thread talks to several workers, probably since
socket buffers then cross between core complexes. Pairing clients with workers would raise the figure without changing
the server, so the benchmark stays as it is.

### p99.9 with sets

One second at 20,000 requests has 20 samples above p99.9. With 2 and 3 s, memtide had 680 and 598 us against memcached's
795 and 664. Nothing was changed for it.

## Open

- The payload share fell by 0.8 to 1.8 points since the baseline. A full tenant's index takes 13 to 15 B an item.
- A tenant has one cleaner, and it bounds the overflow rate of small items.
- Sets of hot keys scale worse than the canned server, since they share a shard lock and an index entry.
- p99.9 during a recall is worse than memcached's in every run so far. The cause has not been profiled.
- The cost of a multi-get at 32 GiB was 7% above that at 1 GiB in the last run, and 30% in one with bursts of 32.
