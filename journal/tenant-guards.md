# Reply pacing, read-only users and Unix sockets

## `max_client_bandwidth`

A sale that fills the link queues its neighbor's replies in the network interface. `ReplyPacer` is a token bucket with a FIFO queue.

Measured with `memtide-bench isolation bandwidth`: values of 50 KB offered at 200 MB/s with a cap of 100 MB/s, a token bucket filter of 1 Gbit/s, and a neighbor with
2,000 gets a second on 8 connections. The host was busy, and its stalls also stop the emulated link.

| Pacer | Link | Sale, MB/s | Neighbor's p50 / p99 in ms, for each run |
| --- | --- | --- | --- |
| None | veth | 104 to 113 | About 650 / 1,350, since the neighbor cannot keep its rate |
| Burst of 1 ms | Loopback, where requests share the queue | 97 to 99 | 0.5-0.8 / 2.0, 2.6, 5.2 |
| Burst of 1 ms | veth | 97 to 98 | 0.2-0.4 / 1.5, 2.1, 2.2, 2.5, 2.5; and 18 to 60 while an idle p99 was 4 to 35 |
| Burst of 0.5 ms (chosen) | veth | 96 to 98 | 0.2 / 1.0, 1.1, 1.3, 1.4, 3.3; and 4.7 and 7.8 while an idle p99 was 8 to 14 |

Not built:

- A reserved send time for each write needs no queue. But a worker's timers can be 5 ms late, and all overdue writes then leave together.
- `SO_MAX_PACING_RATE` limits a socket, not a tenant. With a debt for large writes, a small reply would wait for 256 KiB of each other connection.

The cost of small quanta is that a large compressed value is decompressed again for each.

## Read-only users

The decoder enforces the permissions, since three things act on a request before it executes: a large value is streamed into the log and can evict, an oversized `set`
deletes its key, and a delayed write makes others wait. The filter names what is allowed. Two reads change something too: `mg` wins the recache of a stale item, and
a miss makes others wait under `miss_wait`. A read-only user does neither.

## Unix sockets

A client's user is stored as a multicast address, from which no TCP connection can come, so the allow list, the login throttle and the logs needed no second type.
Networks in `allow` do not restrict the socket, since a tenant that listens beyond loopback must have them.
