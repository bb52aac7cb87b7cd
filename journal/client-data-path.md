# The client data path

Problem: 4x memcached's keys per CPU second on multi-gets, unpipelined gets within 10% of a canned-reply
server, and 10,000 connections that hold almost no memory, with requests that may wait for remote pages.

All figures are measured on real processes over loopback, on a busy 32-core EPYC VM (load average 10 to
150). Single runs vary by 30% or more; only the interleaved medians below are reliable to about 10%.

## Readiness: Asio's sockets, a nested epoll set, or blocking in that set

Asio's `async_read_some` needs a buffer for each waiting connection and tries a `recv` before it waits, which
fails with EAGAIN once per request. `async_wait` needs no buffer, but makes an `epoll_ctl` per request. A
custom reactor operation avoids both, but only through `asio::detail`. None of these three was built.

The first version put the client sockets in an edge-triggered epoll set of their own, and waited for that
set through Asio. The guess was that three more cheap system calls per wakeup would vanish beside the cost of
sleeping. That was wrong. Server CPU microseconds per unpipelined get, 2 workers, median and range of 7
interleaved runs of 0.5 s:

| Connections | Always through Asio | Blocking in the own set for up to 5 ms | Canned server |
| --- | --- | --- | --- |
| 1 | 16.0 (12.1-60.3) | 10.7 (9.7-11.7) | 10.5 (9.3-11.0) |
| 4 | 13.0 (9.6-23.8) | 10.2 (7.9-26.7) | 9.5 (8.0-12.9) |
| 64 | 11.1 (9.3-12.9) | 11.2 (9.5-12.0) | 9.8 (8.9-11.7) |

The profile of the slow runs was mostly `finish_task_switch`, so the nested wakeup probably changes where the
scheduler places the worker; that was not confirmed. A worker now blocks in its own set while requests keep
coming and no connection awaits Asio. The cost: an eventfd for posted tasks, and timers up to 10 ms late on a
busy worker. An idle worker waits in Asio and does not wake.

With 1 million keys (`memtide-bench throughput core --scale 0.5`), unpipelined gets reach 0.81 to 0.94 of the
canned server. memtide's own code is 7% of that profile, and half of it waits for the index bucket and the
item. Prefetching across connections could hide at most that half, and was not built.

## Suspending a connection

Keeping the decoded batch during a remote read would need a batch and an input buffer for each suspended
connection. Instead the decoder's state is a small value: the session restores it, consumes exactly the
executed requests and decodes the rest again after the read. The same rewind gives backpressure in the middle
of a 20,000-key get. With half of all hits remote, decoding twice shows as about 2% of the borrower's profile.
10,000 idle connections add 471 bytes each to the process's anonymous memory.

## What the profiler found

| Finding | Before | After |
| --- | --- | --- |
| g++ 12 compiles `std::ranges::copy` of a `string_view` to a byte loop. clang-tidy had suggested it. | Encoding: 27% of an in-process multi-get | 3%, plus 3% in `memmove` |
| malloc returned each 1 MB request buffer to the kernel. A pool of 8 MiB per worker keeps them while they are in use. | 1 MB set: 1,400 us, memcached 155 | 236 us, memcached 150 |

A 1 MB set then had the worst ratio to memcached, 0.5x to 0.65x, until the last copy went (see "Large values").
The next worst is `incr` at 0.8x to 1.4x: memcached updates the digits in place, and the log appends.

## Bounding a tenant's buffers

Closing connections at the bound would fail 100 well-behaved clients that each write 1 MB at once. Only
waiting would let a few stalled clients block their tenant for good. So room for a whole request is reserved
when its header arrives, new requests wait above half of the bound, connections that stall for 1 s are closed
only then, and growth above seven eighths closes a connection. A worker with few buffered bytes skips the sum
over all workers, so that remote reads share no cache line; the last eighth covers those workers.

## Large values

memcached receives into the item and sends from it. I had ruled that out, since a slow client must never hold an address
in a page that may be recalled. But one non-blocking call is bounded in time, like the copy that it replaces.

- A reply refers to a value of 8 KiB or more. One `sendmsg` takes it within the read section, and only what the socket
  refuses is copied.
- A request above 64 KiB waits in its socket under `SO_RCVLOWAT`. Once `FIONREAD` shows all of it, one `recvmsg` fills the
  log. If the kernel reports the socket early, or the store is conditional, it is buffered as before.

By itself, on an idle VM, against the build before it (3 runs):

| | 10 KB | 100 KB | 1 MB |
| --- | --- | --- | --- |
| `mg` | 1.09 (0.92-1.14) | 1.24 (1.12-1.25) | 1.09 (1.03-1.12) |
| `ms` | 1.11 (1.07-1.16) | 1.21 (1.14-1.49) | 1.31 (0.99-1.79) |

A 1 MB set is still at 0.88x memcached. In its profile the maintenance thread takes 10%, mostly in wakeups and in waiting
for read sections that now contain a long copy. journal/data-path-tuning.md has what was done about that.

Two defects came with this change:

- A set removed the key's unread remote entry before it received the value, so a bad terminator lost the old value. The
  differential test found that once it delivered values this way.
- A turn that resumed after a remote read went on to further requests and held its replies, and reads had shrunk to
  64 KiB. One pipelined connection of a mostly remote tenant fell behind: p99 went from 23 ms to 2 s in `carts`. The
  throughput benchmark did not show it. Both were undone together, and p99 was then 7 ms.

## A budget for all buffers

Large values took RSS 67 to 71 MiB above the pool. Most of that went with the buffers of large sets. For remote reads and
unsent replies, each worker has a share of 4 MiB plus 1% of the pool. Above it, only requests for large items wait; the
index entry's size class tells which those are before they run.

| Rule for slow clients | Beside 8 to 24 readers at 1 or 10 MB/s |
| --- | --- |
| They count in the budget, and are closed after 1 s without a completed request | Steady readers were closed. Other clients' 50 KB gets had a p99 of 142 to 173 ms. |
| After 20 ms they count only against `max_buffered` (kept) | None closed. p99 was 3 to 8 ms in my run, and 72 ms in a later one with 24 readers at 10 MB/s. |

With many slow clients a server must close them, block others or exceed the budget. I chose the last, since
`max_buffered` bounds it and it breaks no client. A 256 MiB borrower with 32 KB values still peaks 2 MiB above its target:
10 MiB is the program's files, 7 MiB page transfers, and most of the rest the workers' heaps.

## io_uring and batching across connections

Neither was kept. `832843f` has four backends for the canned server, where they should gain the most. Every second thread
uses the new backend, so both run under the same load. CPU per request relative to epoll, 4 runs on an idle VM:

| Backend | Unpipelined get | Multi-get of 32 |
| --- | --- | --- |
| epoll; all receives, then all sends | 1.02 to 1.08 | 0.94 to 1.01 |
| The sends in one io_uring submission | 0.95 to 1.05 | 0.88 to 1.11 |
| The receives in one submission too | 0.88 to 1.03 | 0.93 to 1.01 |
| Multishot receives, provided buffers, registered files, `DEFER_TASKRUN` | 0.82 to 0.99 | 0.98 to 1.01 |

The last gained 5% to 24% on a VM at a load average of 150, and 7% to 9% with overlapping ranges when the backends ran in
turn. Entering the kernel and epoll are about 4% of the profile; the rest is TCP and waking the client, which io_uring
does as well. So it saves perhaps 7% on unpipelined gets, which already meet their target, and nothing certain on
multi-gets. Multishot receives would also take away backpressure through the socket.

`e1c1039` runs the real server's connections in phases, so that each phase's code stays in the instruction cache. Deferred
sends cost 1.04 on unpipelined gets, 1.01 on multi-gets and 1.00 with sets. Three phases cost 1.04, 1.02 and 1.00.
Overlapping the lookups of several connections needs these phases, and was not built.

## What the differential test found

Text and binary replies agreed with memcached 1.6.18 from the first run, apart from unknown binary opcodes
with a body. The meta commands needed three corrections: `ma` on an empty value fails before the CAS
comparison; `ma q` replies when it creates the item; `ma` keeps the stale mark. Two apparent mismatches were
memcached's own: `ma T` loses the TTL, and `ma` drops the stale mark, when the item cannot be updated in
place, as when an unsent reply refers to it. The generator avoids both.

The first "remote" runs hardly read remote items. Unread filler does not displace items that have been read,
since the eviction policy resists scans. The test now reads its filler and asserts a count of round trips.
