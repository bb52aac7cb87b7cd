# Page transport

## Problem

A remote hit should cost one round trip, batched remote reads should cost less CPU than memcached's local
ones, and a recall must never wait for a borrower. All figures are from real processes on loopback, on a
busy 32-core VM at a load average of 24 to 170. Ratios from alternating runs are usable; tail
latencies are not.

## Frames and the fence

Options for a read whose page is recalled while its reply is on the way:

| Option | Why not |
| --- | --- |
| Send from the arena | A slow borrower prolongs the send, and with it the recall. |
| Copy the whole reply first | 1 MiB for each connection: 200 MiB at a donor whose 200 borrowers evacuate. |
| Status first, then the bytes | The lender cannot take back its "ok" in mid-stream. |
| **Bytes first, status last** (chosen) | A fenced read wastes its length in zeros, which is rare. |

Each reply then has a length that the borrower knows, and the lender copies in steps of 128 KiB, each under the
page's lock. The processor sees only spans, so a fuzzer drives the real fence. Writes pass through the same
buffer instead of being received into the page. That is one more copy, and 1.44 to 1.62 GiB/s remain
(`page_io_benchmark`, 1 and 8 lenders, three runs each).

A reset does not stop the lender from processing what it has already buffered, so a write on an abandoned
connection can be overtaken by its retry. Each write carries a borrower-wide sequence number, and every step
checks it. Closing the old connection when a new one arrives was the alternative: it orders connections by their
arrival at the lender, which a delayed handshake reverses.

## What each optimization gains

`page_io_benchmark`, 8 lenders, 64 connections, 16 reads of 192 B in a batch. CPU of borrower and lenders for
each read, three alternating runs:

| Variant | CPU per read | p50 of a batch |
| --- | --- | --- |
| As shipped | 0.87, 1.30, 1.10 us | 0.5 ms |
| No prefetch at the lender | 1.39, 1.34, 1.38 us | 0.5 to 0.6 ms |
| One send per batch and lender, not per loop iteration | 18.5, 9.9, 20.0 us | 7.9 to 10 ms |

Batching across connections is nearly everything. I expected the parser and the fence's locks to matter, but
they are about 5% of the profile; waking and sleeping threads is about 30%. So the extra `epoll_ctl` and
`epoll_wait` calls of Asio stayed.

Not built: a spinning lender would shorten an idle round trip, but costs a core on every donor. Allowing one batch
in flight for each lender would enlarge batches, but adds up to a round trip to each hit.

One read, p50 of three runs, with all cores busy: 20 to 24 us, 94 to 111 us with 50 us injected, and 572 to
589 us with 500 us injected. With some cores idle, and so slow to wake, one run gave 98, 208 and 696 us. The timer's
wake-up is the excess, so the achieved delay is 20 to 100 us above the configured one.

End to end (`memtide-bench throughput remote --scale 0.25`, saturated multi-gets of 32, 44% of the hits on 8
lenders), borrower and lenders spend 1.66 us per key and memcached 2.28 us: 1.39x (1.34 to 1.40). At 5,000
single gets a second memtide spends more (0.74x), since each remote hit wakes two more threads.

A 1 GiB tenant that received unique 32 KB values demoted 1.29 GB/s to 4 lenders, and a paced 1.1 GB/s to one,
with no eviction (one run each).

## What did not help

In the benchmark's 32 KB case 12% of the profile was page faults, and I blamed glibc's trimming of per-batch
buffers. Raising `trim_threshold` and `mmap_threshold` to 4 MiB changed nothing that the noise let through: 52
and 53 us per key against 45 and 47. It was not adopted.

## Timeouts

- A timed-out connection is closed, not kept. After a partition it would sit in TCP's backoff, and time out again
  once a probe had cleared the suspicion.
- A handshake outlives the read that started it. It takes three round trips, so on a 20 ms network a timeout of
  50 ms would otherwise never let a connection form.
- Stalls that are shorter than the timeout are handled as in slow-lenders.md.
- The probe ends with an empty read under the read timeout. With a handshake alone, a slow lender would alternate
  between suspect and trusted, and each period would make gets wait.
- The reader waits for readiness and then receives, rather than posting a receive. The timeout handler can then
  drain the socket itself, and a borrower that was paused blames nobody.
- Transfers count timer ticks without progress instead of elapsed time, for the same reason.

Packets between two servers were dropped with nftables in a network namespace, under load (one run each):

| Partition | Slowest batch | Next slowest | Remote hits resume | Audit exact | Pages lost |
| --- | --- | --- | --- | --- | --- |
| 2 s | 50 ms | 7 ms | 0.06 s | 0.23 s | 0 |
| 3.5 s | 51 ms | 7 ms | 0.58 s | 0.60 s | 0 |
| 14 s | 52 ms | 14 ms | 0.05 s | 0.07 s | 48 |

## A lender's own latency

Serving 100,000 remote reads a second raised a lender's own p99 by 13% on a quiet machine. In that benchmark the borrower
and its clients share the lender's cores. `remote --filter own --server-threads 2 --client-threads 2 --scale 0.5
--repeats 7` ran twice on each of five 8-core VMs, whose idle p99 varied from 0.26 to 8 ms:

| Variant | p99 under load / idle, median of 10 (range) |
| --- | --- |
| As shipped | 1.83 (1.04 to 2.82) |
| The page server's threads in `SCHED_BATCH`, so that they preempt no worker | 1.14 (0.81 to 4.12) |
| As shipped, with the lender's process on four cores of its own | 0.95 (0.66 to 1.63) |

So most of the rise comes from the other processes. `SCHED_BATCH` owes part of its ratio to worse idle runs: under load
its median p99 was 1.28 ms against 1.47 ms. It would also make remote reads wait for a time slice at a busy lender, so it
was not adopted. Nothing was changed for single remote reads either: their cost is the waking of two threads, which only
spinning avoids.

## The formats at 256 GiB

The configuration accepts such a pool with 16 KiB pages, which is exactly its limit of 2^24 pages. The ledger, the fence and
the page frames fit. The longest inventory has 524,288 extents of 15 bytes, or 7.5 of a message's 8 MiB, so the limit of a session
cannot grow, and one borrower gets at most 8 GiB of such pages from one lender.

`/v1/ledger` did not fit. Formatting it, on a loaded VM:

| Extents | Names of 10 B | Names of 128 B |
| --- | --- | --- |
| 262,144 | 42 MB in 1.0 s, 340 MB of memory | 104 MB in 1.5 s, 520 MB |
| 1,048,576 | 167 MB in 3.5 s, 1.2 GB | 414 MB in 6.1 s, 2.1 GB |

`memtide audit` reads at most 256 MiB. By extrapolation, a wholly fragmented pool of 16 KiB pages would take 2.7 GB, a minute
and 20 GB of memory. The server now refuses above 2^20 extents. Pagination was not built, since the audit needs one
consistent snapshot. The snapshot itself is still taken first, on the control thread, and its time at that size is not measured.

## Open

The benchmark's 32 KB case, half gets and half overwrites on a small tenant, once demoted 310 to 420 MB/s and missed 15 to 22%
while leased pages were free. The network was not the cause; see data-path-tuning.md.
