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

## Open

- Under saturating new 1 KB items, this version evicted 245,000 items a second and the baseline 37,000. The cause is not
  known. Stalled writers now resume sooner, and the market changed too.
- The payload share with 1 KB values fell by 0.7 points since the baseline. The change that did it was not identified.
- A tenant has one cleaner, and it bounds the overflow rate of small items. Compaction at one eighth garbage, which copies
  up to 7 bytes for each one freed, probably explains why Zipf sets cost more than uniform ones. A higher threshold would
  cost hit ratio, and was not tried.
- Sets of hot keys scale worse than the canned server, since they share a shard lock and an index entry.
- Connection buffers of up to `max_buffered` do not fit in the 24 MiB that RSS may exceed the pool by.
