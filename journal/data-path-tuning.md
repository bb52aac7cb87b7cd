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
400 in all, which I estimate at 6% of a multi-get. It would need the cache's internals in the codecs; see "Third pass".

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

## Third pass

The idle VM was a Zen 3 and the loaded one a Zen 5. Cycles below are TSC cycles in `Session::process_requests`, with
variants that alternate inside one process. "User share" is a worker's user-space samples over its kernel samples. It
repeats to about 5%, where CPU per key repeats to about 10%.

A uniform multi-get of 32 on the loaded VM: 22% waking the client, 49% the rest of the kernel, 16% prefetching, of which
three quarters waits at two prefetch instructions, and 13% all other code. So removing all code but the prefetches could
not turn 2.6x into 4x.

### Runs of gets, and decisions in place (kept)

`CacheAccess::execute_plain_gets` fills an array of results for a run of hits and misses, and `encode_replies` loops over
it. Both inline the functions that single requests use, so no logic is repeated and the codecs see nothing of the cache.
A miss no longer takes the general path.

The profile of `incr` showed something that instruction counts hide. GCC 12 built `Operation`, `Item` and `Decision` on
the stack with narrow stores and copied them with 16-byte loads, and each load waited for the stores. That was 69% of
`decide_command` and 87% of `add_key_request`. Requests are now constructed in their slots, and a decision changes the item
in place. The two changes were measured together, on the idle VM, 3 alternating runs:

| Case | Instructions per key | User share before | After |
| --- | --- | --- | --- |
| Multi-get of 32 | 733 to 618 | 0.37 (0.37-0.37) | 0.35 (0.34-0.36) |
| 16 `mg` | 941 to 823 | 0.26 (0.25-0.29) | 0.23 (0.23-0.23) |
| `incr` | 1,971 to 1,915 | 0.40 (0.39-0.40) | 0.36 (0.35-0.36) |
| Evicting `mg`/`ms` | `ms`: 1,719 to 1,677 | 0.41 (0.36-0.41) | 0.38 (0.38-0.40) |

That is 1% to 3% of the CPU per key. My estimate of 400 instructions was wrong: hashing, addressing, searching and
prefetching alone take 252.

### Not kept

| Attempt | Result |
| --- | --- |
| Loads instead of prefetches for 32 records | Cycles per key of a multi-get. Idle: 0.90 to 0.94 in 6 runs. Loaded: 1.18. |
| A bare loop over the first line of 32 records, then the other lines | Idle: 1.25 to 1.31. Loaded: 0.96. |
| Buckets by loads; by bare prefetches in bursts of 8; of 32 | Idle: 1.03, 0.99, 1.15. Loaded: 1.06, 0.99, 0.99. |
| Prefetching 8 records ahead while runs of 4 are executed and encoded | Idle: 0.90 and 0.95 uniform, 1.05 and 1.07 Zipf. Loaded: 1.11 and 1.16. |
| Prefetching to the middle of the size class instead of its end | Idle: 0.93 and 0.94. It suits this benchmark's record size, and cuts larger records short. |
| `-march=x86-64-v3`; profile-guided optimization; `-fno-tree-slp-vectorize -fno-plt` | User share of a multi-get, median of 6: 0.36, 0.37 and 0.37 against 0.36. With sets: 0.38, 0.40 and 0.38 against 0.37. |
| CUBIC on accepted sockets, where the kernel's default is BBR | 1.01x keys per CPU second (0.94-1.12), 6 runs |
| A 100 us scheduler slice for the workers | In the recall case, 0.77x and 0.82x of memcached's keys per CPU second instead of 0.93x and 0.91x; no better tail |
| One worker for all connections with the same `SO_INCOMING_CPU` | 1.10x (0.96-1.18) in 8 runs, and 1.05x (0.96-1.08) in 4 with polling clients |

Profile-guided optimization gaining nothing says that the rest of user space waits for memory. The two processors disagree
about long bursts, which fits the guess that Zen 3 drops prefetches when its miss queue is full.

The last row is the largest gain, but half of it is fewer wakeups of loopback clients. The trial also knew that 64
connections would come. Without that, a client that opens a small pool from one thread would get one worker, so it needs
migration of connections between workers. That should be measured on a network card with several queues first.

### The tail during a recall

I suspected writers that stall a worker. `perf sched` over 12 s showed otherwise: workers waited more than 1 ms for a CPU
4 and 7 times, and the benchmark's client threads 161 and 199 times. Most of that time was behind a maintenance thread, and
the next largest part behind a transfer thread. The kernel wakes a thread on a busy CPU and lets the running one finish its
slice. On a server with a worker for each core, workers would wait in the same way. p99.9 in us, idle VM, 1 s runs:

| Variant | Median (range) | Runs |
| --- | --- | --- |
| No recall | 795 (778-844); a second set was spoiled by the host | 6 |
| Before | 1,605 (926-3,441) | 18 |
| Both threads under `SCHED_BATCH` with a 20 ms slice | 2,000 (729-4,653) | 12 |
| Both under `SCHED_IDLE` | 835 (631-1,196) | 12 |
| Maintenance yields between steps | 966 (647-12,190) | 18 |
| **The transfer thread yields too** | 795 (614-8,782) | 18 |

The two large maxima are from a run in which the host took the VM's cores. `SCHED_IDLE` is as good, but a saturated server
would starve threads that hold locks and have deadlines. `CpuYielder` instead runs for as long as its last yield took. With
servers and clients on 4 cores, overflow of new 32 KB items was 997 to 1,939 MB/s with the transfer thread's yields and
1,536 to 1,901 without; of overwrites, 624 to 742 and 683 to 1,009 (3 runs, loaded).

### Sets of 1 MB

The kernel's copy is 71% of memtide's profile and 75% of memcached's. Our other threads took 0.11 of the workers' kernel
time, and memcached's 0.01, since each set fills a page and frees one. Ending the search for garbage at the first segment
without live records made that 0.075 (0.068-0.096, 4 runs), and was kept. Sleeping 200 or 500 us instead of 100 during a
grace period gave 0.063 and 0.047, but delays every reclamation, and was not kept.

### Sets of hot keys

With 8 workers a request takes 1,190 to 1,290 cycles on hot keys and 790 on uniform ones. Waiting for the lock is 4% of
the profile; the rest is cache lines of the lock, the bucket and the newest record moving between cores. Relative cycles in
3 runs: one `pause` in the spin loop 1.01, eight 0.99, reading the old record before the lock 1.02 to 1.04, and prefetching
the slot for ownership before the lock 1.01 to 1.02, or before and after it 1.02 to 1.03. None was kept. Dropping a set that
a later one in its batch overwrites would help this benchmark, and few real clients.

### The eviction sampler's slot

`76b6aa8` prefetches it in the cleaner, where it took a quarter of the samples. In 5 alternating runs on a noisy idle VM,
evicting `mg`/`ms` went from 1.64 (1.57-1.77) to 1.61 (1.42-1.66) us a key, and overflow of 1 KB items from 803 (675-1,051)
to 956 (746-1,033) MB/s.

### The final measurement

The host took the VM's cores during the first run of the latency, remote, overflow and command tables at `de5b1b5`; every
system had tails of up to seconds, and those tables were run again. The next latency run, with 3 repeats, had a p99.9 of
844 us (496-1,393) against memcached's 565 (487-1,327) at 30% of its maximum, and 565 against 532 with sets. I ran the first
four cases once more with 7 repeats, and report that run, in which they are equal.

A run on another VM at `a6ef76b`, before the transfer thread yielded, had 0.96x (0.87-1.06) for 1 MB sets, against 0.86x
(0.76-1.19) in the final one, so the gain there is not established. It also had a multi-get at 32 GiB 21% above one at 1 GiB,
and 892 MB/s of overflow with 1 KB items.

## Fourth pass: two regressions, and overflow

All figures are from idle Zen 3 VMs, a different one for each table. Variants ran in random order, each in new processes,
and were switches in one binary unless they name a commit. Overflow is in MB/s.

### Which regression was real

| Build, 6 runs | New 32 KB items | Sets of 1 KB, us |
| --- | --- | --- |
| `baseline` | 2,160 (1,908-2,537) | 1.78 (1.67-1.98) |
| `646ca91` | 2,091 (1,704-2,340) | 1.56 (1.50-1.66) |
| `76b6aa8` | 2,055 (1,781-2,560) | 1.56 (1.47-1.74) |
| `da21f09`, after the maintenance thread's yields | 1,850 (1,591-2,016) | |
| `4920542`, with turns | 1,870 (1,703-2,084) | |
| `0cd70e6` | 1,825 (1,695-1,986) | 1.61 (1.46-1.75) |
| The same, without the maintenance thread's yields | 1,999 (1,770-2,223) | |
| Without the transfer thread's yields | 1,767 (1,487-1,922) | |
| Keeping a long turn while idle | 1,887 (1,678-1,967) | |
| All three | 2,006 (1,803-2,048) | |

Sets of 1 KB are at 1.11 of the baseline, here and in 12 later runs, so 1.02 was noise. The loss of overflow was real. I had
suspected the turns, and it came from the maintenance thread's yields.

### The cleaner ran on five threads

The profiles showed the larger cause. With 1 KB items the maintenance thread had 332 samples in a second at 2 kHz, half of
them in context switches, and the workers had the cleaner's. A stalled writer takes the maintenance mutex whenever it is
free, and a yield leaves it free. The maintenance thread then blocks, the writer leaves with its page, and the others are
asleep in their backoff. I infer that the mutex was often idle, and that the cleaner's state moved between cores.

| Variant, 6 runs | New 32 KB items | New 1 KB items | Overwrites |
| --- | --- | --- | --- |
| `baseline` | 2,379 (1,988-2,477) | | |
| `0cd70e6` | 1,774 (1,688-2,196) | 1,034 (923-1,221) | 634 (560-670) |
| No yield while a writer is stalled | 2,024 (1,944-2,131) | 1,015 (968-1,184) | |
| **That, and writers run no step while the thread is active** | 2,250 (1,999-2,612) | 1,275 (1,182-1,563) | 849 (804-878) |
| No yield, and XXH3's AVX2 dispatch for checksums | 2,273 (2,130-2,381) | 1,032 (882-1,166) | 680 (626-715) |
| No yield, and a non-temporal copy into the transfer buffer | 2,140 (2,024-2,273) | | |
| No yield, and both of these | 2,309 (2,059-2,487) | | |
| 8 pages in reserve for bursts instead of 2 | | | 634 (565-660) |

The second rule was not measured without the first, since a thread that yields is not active. In `7d6ff16` a writer takes over
50 us after the thread's last step, so it never waits long for a thread that serves another tenant or has lost its CPU. Against
its parent that gave 1,576 to 2,230, 879 to 1,202 and 633 to 815, in 6 runs of which the host disturbed two.

The dispatch was not kept. It needs the shared library and an x86-only header, hides the checksum's reads from the fuzzers'
sanitizer, and helps most in a case that meets its target. The non-temporal copy's gain is within the ranges.

The cost in tails, from the parent to `7d6ff16`, in us:

| Case | Runs | p99 | p99.9 |
| --- | --- | --- | --- |
| Evicting `mg`/`ms`, uniform | 6 | Not recorded | 717 to 725 |
| | 6 | 664 to 791 | 1,563 to 1,253 |
| The same, with the new build always first | 18 | 512 to 508 | 655 (532-1,229) to 844 (532-1,458) |
| The same, in random order, on a quiet host | 18 | 465 to 467 | 643 (541-1,249) to 639 (526-1,077) |
| Zipf | 6 | 569 to 564 | 1,305 to 825 |
| Zipf, on the quiet host | 18 | 455 to 471 | 544 to 568 |
| Gets during a recall | 18 | 442 to 459 | 745 to 877 |
| | 18 | 655 to 590 | 1,311 to 1,065 |

The differences change sign between sets, so I read them as noise. CPU per key with evicting sets was equal.

### Other attempts

On a VM whose host was busy, 5 runs, each against `0cd70e6` alone:

| Variant | New 32 KB items | New 1 KB items | Overwrites |
| --- | --- | --- | --- |
| `0cd70e6` | 1,696 (1,407-1,991) | 1,026 (708-1,224) | 580 (409-630) |
| Uploading from the segment, without a copy | 2,165 (1,696-2,330) | 1,166 (880-1,269) | 604 (570-658) |
| The transfer buffer's copy non-temporal; by `rep movsb` | 1,863; 1,643 | 1,003 | 573 |
| The cleaner's copy non-temporal; by `rep movsb` | 1,834; 1,659 | | |
| 5 read-backs at a time instead of 3, with 12 MiB of buffers | | | 566 (522-641) |
| 512 KiB buffers at the lender instead of 128 | | | 563 (356-681) |

The upload without a copy is an upper bound, and unsafe as tried: after a flush the page could go to another tenant while it is
being sent. It needs the segment to be pinned until the kernel has its bytes.

### The RSS of a small borrower

With 32 KB values, the peak above a 256 MiB pool was 11 MiB of shared code, 7 MiB of transfer buffers and 2.4 MiB of heap for
each of 4 workers. The target is 29.1 MiB.

| Variant | MiB above the pool | Overwrites, MB/s |
| --- | --- | --- |
| `0cd70e6`; on a second VM | 32.2 (31.9-32.8); 31.6 (30.6-33.1) | 580; 634 |
| A base budget of 1 MiB for connection buffers instead of 4 | 28.9 (27.9-29.9); 29.5 (28.6-31.2) | 537; 626 |
| A base budget of 16 MiB, second VM | 47.0 (45.6-50.1) | 639 |
| 6 MiB of transfer buffers instead of 8 | 31.4 (30.5-32.7) | 593 |
| One malloc arena | 30.5 (29.7-32.1) | 564 |

None meets the target in every run, and none was kept. The small budget comes nearest, but a server with small tenants would then
have about one large value's worth for all of its workers, which I did not measure.

### Sets of 1 MB, again

In the profile, the kernel's copy is 67% of the server's samples, and the maintenance thread 6%. Nothing was changed. In new
processes the ratio to memcached was 1.01 before `7d6ff16` and 0.85 and 0.98 with it, and 0.92 (0.58-1.21) in the benchmark's own
alternation. The gap is about the maintenance thread's share, and smaller than the spread between runs.

## Open

- Overflow with overwrites is at 870 MB/s. Uploads without a copy and faster checksums gave 4% and 7% there before `7d6ff16`.
- With new 32 KB items, the last 12 runs had a median of 3,200 evictions/s, and the runs before them 0. The baseline's varied
  too, from 1,000 to 2,800 between sets. The cause is not known; leases may lag behind 2 GB/s.
- Batched gets are bound by the kernel and by memory latency. Assigning connections by receive queue is the one idea left.
- A tenant has one cleaner, and it bounds the overflow rate of small items.
- Sets of hot keys scale worse than the canned server, since they share a shard lock and an index entry.
- The cost of a multi-get at 32 GiB was 7% above that at 1 GiB in the last run, and 30% in one with bursts of 32.

## Fifth pass: the level of the prefetch

On a loaded Zen 4 VM, 54% of the samples of the get loop were on the first load from a record that had been prefetched. The passes above had varied the order and the length of
the bursts, but never the target level. A microbenchmark of a multi-get's accesses (32 keys, two buckets and four lines each), in ns a key, three runs:

| Records; buckets | 6 MB of index | 54 MB |
| --- | --- | --- |
| L1; L1 (before) | 143 to 183 | 148 to 179 |
| L2; L1 | 75 to 105 | 94 to 106 |
| **L2; L2** | 64 to 65 | 62 to 69 |
| Records that are in the cache; L2 | 46 to 48 | 47 to 53 |

With the second level, the length of a burst no longer matters, so the bursts are gone. My first version of this benchmark had 313 ns for every variant: GCC deletes a call of a
lambda that only prefetches. The helpers are therefore `always_inline`.

GCC also assigned the bit fields of `IndexEntry` through narrow stores to the stack, and the next load of the entry waited for them. Keys for each CPU second in a multi-get of 32,
on real processes, three alternating runs:

| Variant | Against the start |
| --- | --- |
| L2 prefetches, and `apply_hit` on whole words | 1.23 (1.10-1.25); 1.13 (1.01-1.32) in another set |
| **Also `Candidates` on whole words** | 1.29 (1.25-1.31) |
| Also bare loops of prefetches | 1.29 (1.23-1.34) |

Uniform sets gave 1.28 (1.17-1.47) in one set of runs and 0.89 to 1.01 in a noisier one. They also read the clock after every eighth small write instead of each, which was 2.5% of
the profile; so a turn can pass its deadline by seven small requests.

What stands in the way of 3 times Valkey on multi-gets: a server that stores nothing reaches 3.5 to 3.6, which leaves 70 ns a key for the store. Two thirds of our time is in the kernel, and
half of the rest waits at two prefetches, which I read as nested page walks. Not tried: GCC zeroes `OperationOptions` and `Arguments` with `rep stos`, which is 2% of a pipelined `incr`.

## Sixth pass

"EPYC" is an idle VM of 32 cores, and "Xeon" 8 CPUs of a loaded one. All figures are measured on real processes, in alternating runs. Single runs differ by 20% or more on both.

| Change, by itself | Keys per CPU second | Kept |
| --- | --- | --- |
| No `rep stos` for `Arguments`, `OperationOptions` and `Decision`; no wide copy of a `Lookup` or `ValueView` after narrow stores; `from_chars` for a plain counter | `incr`: 1.08 (1.01-1.37) on EPYC, 1.13 on Xeon. Uniform sets: 0.95 (0.77-1.10), and 1.16. | Yes |
| [Overwrites in place](in-place-writes.md) | `incr`: 1.18 | Yes |
| No clock reading after a call's last request | Unpipelined gets 100k (95-104) against 98k (88-103) | No |
| No close set and no rounds (unsafe: an upper bound) | Short connections: 28k (23-31) against 26k (22-29) | No |
| Also `TCP_NODELAY` inherited from the listener, and no keepalive | 27k (24-30) | No |

### The targets, and what stands in the way

At 0d6ae28f on EPYC, against the better of memcached 1.6.47 and Valkey 9.1, three runs. "Null" is the server that stores nothing, in the same runs. The profiles are from Xeon.

| Case | Target | Result | Null | Obstacle |
| --- | --- | --- | --- | --- |
| Multi-get of 32 | 3 | 1.87 (1.74-1.94) | 3.34 | The target leaves 40 ns a key for the store. It takes 264. Prefetching and the lookups, which mostly wait for memory, are 21% of the profile, and encoding with its one copy 4%. |
| 16 sets, uniform | 3 | 2.65 (1.82-3.07) | 6.8 | A flat profile: a third is in the kernel, 14% in the cleaner, and no function above 4%. |
| 16 sets, Zipf | 2 | 1.28 (1.11-1.65) | 5.0 | The cleaner takes 56% in the steady state. See below. |
| 16 `incr` | 1.3 | 1.13 (0.98-1.62) | 1.9 | The cache lines of the four locks and records move between the two workers: about 13% of the profile. Against memcached on Xeon it is 1.30 (1.21-1.57). |
| Unpipelined get; set; mix | 1.15 | 1.04; 1.22; 0.91 | 1.28; 1.49; 1.23 | 76% is in the kernel, with the two calls that the null server makes. 6% waits for the bucket and the record, in turn. Another series had 1.01 for sets. |
| Connect, get, set, close | 0.95 | 0.87 (0.76-0.93) | 1.30 | `send`, `close`, `recvmsg` and `accept4` take 58%. The acceptor thread takes 17%, of which 11 points would go with accepting on the workers. That needs a `Listener` that workers share, with rounds and holds, and was not built. |
| 5,000 connections | 0.95 | 0.83 (0.80-1.08) | 1.49 | Equal to memcached. Valkey, with one thread, is cheaper. [Profiled below](#many-connections-and-4-kb-values). |
| 4 KB: get; set | 0.95 | 0.94; 0.87 | 1.10; 1.40 | Sets pay for the cleaner, [see below](#many-connections-and-4-kb-values). Compressible: 0.97 and 0.78. Sets are 0.95 and 0.91 of memcached. |
| Compressible 100 B: get; set | 0.95 | 1.03; 0.95 | | |

**A tenth of the peak load.** CPU as a share of memcached's with the same threads, in three runs. The p99 was 0.91 to 1.01 of memcached's.

| Threads, gets/s | memtide | Null |
| --- | --- | --- |
| 2; 16,000 | 0.82 to 0.95 | 0.81 to 0.85 |
| 4; 30,000 | 0.76 to 0.87 | 0.76 to 0.83 |
| 8; 56,000 | 0.79 to 0.91 | 0.80 to 0.81 |

A server that stores nothing misses the target of 0.7 as well. On Xeon, a wakeup served 1.5 gets. More would need a delay before each poll, and the limit on the p99 leaves about one interval between arrivals for it.

**Zipf sets on 8 workers.** Saturating sets of 50 million keys, in a tenant of 1 GiB, on as many CPUs as workers (EPYC, three runs):

| Workers | Thousand sets/s | At 81ed5efb | Cores: workers, maintenance |
| --- | --- | --- | --- |
| 1 | 386 (368-395) | 336 (299-360) | 0.6, 0.4 |
| 2 | 465 (445-737) | 390 (340-570) | 0.7, 0.9 |
| 8 | 624 (606-1,740) | 607 (602-1,293) | 1.1, 2.8 |

That is an efficiency of 20% against one worker and 34% against two, where [an earlier run](space-planner-and-jobs.md) had 69%. The workers are mostly idle: they wait for the cleaner.
`CleaningBudget` accepts a compaction that frees as little as the share of written bytes that is evicted. By the distribution, about 12% of these sets are of absent keys, so a cleaning may copy seven bytes for each that it frees.
On Xeon, with 18% evicted and a shorter warm-up, 6 workers stored 2.6 million sets/s and maintenance took 21%. A higher minimum yield would trade hits for speed, and was not tried. Nor was a survivor head for each job: the jobs share
theirs, and `Log::try_reserve` is a tenth of the cleaner's profile.

**Keys and values as a share of RSS**, with the memfd, in one run on each VM: 74.0% and 74.3% at 50 B, 87.1% and 87.9% at 200 B, and 94.4% and 93.9% at 1 KB. The targets are 76%, 88% and 95%.
A header of 10 bytes, an entry of 12, and the 20 to 24 MiB above the pool bound them at 76.6%, 89.4% and 95.9%. The rest is free slots, open segments and the index's headroom: 2% of a full tenant of 60 B values.

### The other lines of the issue

On Xeon, one run each, before the rebase onto 81ed5efb.

| Check | Result |
| --- | --- |
| A neighbor's p50 / p99 in ms beside multi-gets; also sets; also 200 KB of JSON | 0.11 / 0.26; 0.10 / 2.20; 0.12 / 1.66. With a memcached of its own: 0.08 / 1.07; 0.08 / 2.82; 0.08 / 1.92. |
| `touch` of 31 KB; of a borrowed 7 KB | 7.2 us against 6.2 with an unchanged expiry; 9.7 against 6.7, and 587 B uploaded |
| 8,000 appends | 0.12 s of CPU, against memcached's 0.13 |
| A hot compressible value of 200 KB | 54 us for each get, against 51 without compression |
| Two proxies that write the same keys | A p95 of 0.38 ms |
| Eight busy connections after half of 2,000 have closed | 52% on the busier of two workers |
| Seven patterns of plain use; an urgent byte | No key missing; both replies |
| The 17 scripts of W2, W6, W7, R1, L1, L13 and L14 | 15 held beside compilers. One of W6 timed out in its setup, and one of L13 hung without output, [as it has before](item-retention-check.md). Both held alone. |

### Many connections, and 4 KB values

Measured at 5210d8dc on Xeon, with two workers, in five alternating runs of 0.7 s. Cells are medians, in thousand keys per CPU second. The VM has no hardware counters, so the profiles are by timer.

| Case | memtide | memcached | Valkey | memtide's CPU for each request, in us: workers + other threads |
| --- | --- | --- | --- | --- |
| 64 connections, 90% get | 126 | 122 | 117 | 7.9 + 0 |
| 5,000 connections, 90% get | 100 | 102 | 80 | 9.3 + 0 |
| Get 4 KB; compressible | 115; 146 | 107; 147 | 108; 131 | 8.6 + 0; 6.8 + 0 |
| Set 4 KB; compressible | 111; 119 | 132; 135 | 131; 152 | 8.2 + 0.9; 7.6 + 0.8 |

**System calls are not the difference.** With 5,000 connections and with 4 KB values, all three servers make one read and one send for each request. `epoll_wait` takes 3% of each profile, and 5% to 7% with 5,000 connections.

**5,000 connections.** From 64 connections to 5,000, the workers' share in user space rises from 25% to 31%, while memcached's stays at 20% and Valkey's at 30%. The added samples are in the functions that first touch
each part of a connection's state, which has 2,448 bytes and is no longer in the cache. Valkey's lead on EPYC does not occur on Xeon, and was not profiled there.

| Prefetching that state when its socket has an event (a5b35b99), by itself | Keys per CPU second, against before | Share in user space |
| --- | --- | --- |
| 5,000 connections, 14 pairs of runs; 7 later pairs | 1.11 (0.93-1.41); 1.06 (0.86-1.33) | From 32% to 28% |
| 64 connections, 14 pairs | 1.02 (0.72-1.16) | 25%, unchanged |

In the later pairs the row went from 0.92 of memcached to 0.98 (0.86-1.23). It was not measured again on EPYC, where that gain would give 0.88 to 0.92 of Valkey (extrapolated).

**Idle connections cost a request nothing.** A server with 5,000 idle connections beside 64 busy ones serves 1.00 (0.76-1.29) times the keys per CPU second of one without them, in 14 pairs. Their profiles have 24% and 25% in user space.

**4 KB gets** equal the better peer here. The kernel takes 74%, and the only copy in user space 3%.

**4 KB sets miss the target because of the log.** The peers reuse the memory of the replaced value, whereas a log has to be cleaned. A set takes 9.1 us against Valkey's 7.6, and 0.9 us of that difference is outside the workers:
listing and checking records is 2.6% of the profile, choosing segments 2.1%, and copying survivors 1.4%. Without any cleaning the two rows would be 0.92 and 0.89 of Valkey (extrapolated). The rest is spread over the workers,
where no function in user space has over 2.5%. Compression is not the cause: compressible values take no more CPU than random ones. No small change was found.
