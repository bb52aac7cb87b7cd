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

A 1 MB set stays the worst ratio to memcached, 0.5x to 0.65x. memcached receives straight into the item;
memtide copies once more, because a slow client must never hold an address in a page that may be recalled.
The next worst is `incr` at 0.8x to 1.4x: memcached updates the digits in place, and the log appends.

## Bounding a tenant's buffers

Closing connections at the bound would fail 100 well-behaved clients that each write 1 MB at once. Only
waiting would let a few stalled clients block their tenant for good. So room for a whole request is reserved
when its header arrives, new requests wait above half of the bound, connections that stall for 1 s are closed
only then, and growth above seven eighths closes a connection. A worker with few buffered bytes skips the sum
over all workers, so that remote reads share no cache line; the last eighth covers those workers.

## What the differential test found

Text and binary replies agreed with memcached 1.6.18 from the first run, apart from unknown binary opcodes
with a body. The meta commands needed three corrections: `ma` on an empty value fails before the CAS
comparison; `ma q` replies when it creates the item; `ma` keeps the stale mark. Two apparent mismatches were
memcached's own: `ma T` loses the TTL, and `ma` drops the stale mark, when the item cannot be updated in
place, as when an unsent reply refers to it. The generator avoids both.

The first "remote" runs hardly read remote items. Unread filler does not displace items that have been read,
since the eviction policy resists scans. The test now reads its filler and asserts a count of round trips.
