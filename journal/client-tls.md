# TLS for clients

Figures are measured on real processes over loopback, with `memtide-bench isolation`, OpenSSL 3.0 and a P-256 certificate. The server has 4 CPUs and 4 workers
of an AMD EPYC VM whose host was busy throughout: an idle neighbor's p99 ranged from 0.3 to 35 ms. That noise is as large as most effects below.

## Design

| Decision | Why | Rejected |
| --- | --- | --- |
| A worker gets a stream only after its handshake. The acceptor thread owns all handshake state, and a pool runs the steps. | No lock, no new wait in `Connection`, and no change to the plain path but a virtual call and a load | A handshake state in `Connection`, which every rule on stalls and moves would have had to know |
| A round first waits for the started handshakes that have input | With TLS 1.3, `Finished`, a write and the close can arrive together, during a pause | Treating an unfinished handshake as a connection without writes: the abandoned write would then follow its retry |
| The handshake peeks, and consumes only its own bytes | The first request stays in the kernel with its timestamp and its epoll event | |
| OpenSSL gets only whole records | A short read keeps its meaning without a further `recv`, and a stalled client holds only what it has sent | Reading until `EAGAIN`: a third system call for each request |
| `close_notify` and bad records call `shutdown(SHUT_RD)` | Both epoll sets then report the close by themselves | A second path into `CloseMonitor` |
| The TLS 1.3 ticket waits for the first reply | A client that only writes would close with it unread, and that reset discards its unsent sets | |
| A session records the digest of its trust anchor, also in tickets | A reload closes the clients of a removed authority with one lookup | Verifying chains again: a resumed session has no chain, and it takes a worker's time |
| Handshakes wait for memory, and only a stall of 2 s closes one | Thousands of healthy clients reconnect at once after a restart | Closing the oldest, as the peer port does |
| A record layer of OpenSSL | It is what a security review expects | Exporting the keys to libipsec-mb, which would save most of the 15% to 20% of a get that OpenSSL takes (extrapolated from a profile) |

Resident memory for each connection, over 400: plain 2.5 KiB, TLS 20 KiB, with a client certificate 29 to 30 KiB, stalled after the ClientHello 47 KiB.
The first guess charged 20 KiB also with a client certificate.

## Keys for each CPU second, against memcached with `-Z`

| Peer | Unpipelined get (target 1.1) | Multi-get of 32 (target 2.5) |
| --- | --- | --- |
| 1.6.47, five runs | 1.05, 1.07, 1.08, 1.13, 1.16 | 2.36, 2.38, 2.50, 2.60, 2.82 |
| 1.6.47, six earlier runs | 0.90 to 1.09 | 2.31 to 3.18 |
| 1.6.18, three runs on another VM | 0.83, 1.02, 1.05 | 2.45, 2.49, 2.87 |

The first target is missed. About 70% of either server's time is in the kernel, and both pay the same for OpenSSL, so the ratio cannot exceed that without TLS,
which was 1.01 to 1.18 on the other VM. There, plain unpipelined gets ran at 0.96, 0.98 and 1.02 times the efficiency of c334f5e, the commit before `Stream`.

## A neighbor during a storm of handshakes

The target is under 1 ms more at the p99, at 5,000 handshakes a second. This machine's OpenSSL configuration prefers P-384, with which a handshake takes 4 ms,
against 0.5 ms with X25519.

| Handshake threads | Key exchange | Handshakes/s | p99 in ms, idle to storm, for each run |
| --- | --- | --- | --- |
| 2 (chosen) | X25519 | 1,700 to 3,850 | 0.29 to 1.04, 0.50 to 1.59, 0.71 to 7.54, 0.99 to 11.1, and four runs with an idle p99 above 2 ms |
| 2 | P-384 | 450 to 540 | 0.32 to 0.84, 0.40 to 0.89; on a busier host, 0.8-2.0 to 2.0-4.5 |
| 4 | X25519 | 3,700 to 4,230 | 0.32 to 0.94, 0.34 to 1.39, 0.48 to 2.26, 0.36 to 4.65, and runs with an idle p99 above 2 ms |
| 4 | P-384 | 800 to 1,130 | 0.3 to 2.9, 3.0 and 4.4 |
| 4, with a time slice of 5 ms | P-384 | 800 to 880 | 0.41 to 3.51, 0.38 to 3.31 |
| 2 on 2 CPUs, nice 10 | P-384 | 360 | 2.46 to 4.52, 1.62 to 9.04 |
| 2 on 2 CPUs, `SCHED_IDLE` | P-384 | 410 | 1.59 to 1.62, 1.62 to 2.05 |

No run reached 5,000 a second, so the target is not shown. A worker that wakes up on a CPU with a running step waits for the rest of it. The guess that a longer
slice lets the worker preempt it was wrong. Only `SCHED_IDLE` does, but then a saturated machine would starve handshakes, and the writes whose round waits for them,
at the very peak. So the pool has half as many threads as there are workers, and leaves CPUs idle.

## Clients

| Client | Result |
| --- | --- |
| pymemcache 3.5, Dalli 3.0.6, Node's memcache-client 1.0.5 | Work with and without client certificates. The first two are in the tests. |
| Dalli 3.0.6, `get_multi` | Calls a method that its TLS socket lacks |
| php-memcache with `tls://` | Fails in the same way against memcached. No other client of Debian 12 that was examined has TLS. |
| memcached's `getset.t`, `flush-all.t`, `unixsocket.t`, `ssl_verify_modes.t` | Pass, through a wrapper that translates the options |
| `binary.t`, without `stats detail` | 5,205 of 5,206. The other expects `maxconns` 1024. |
| `ssl_proto_version.t`, `ssl_session_resumption.t` | 2 of 3 and 7 of 8. The others need `ssl_min_version`, and resumption turned off. |
| `ssl_settings.t`, `ssl_cert_refresh.t`, `ssl_ports.t` | They do not apply: memcached's own options, `refresh_certs` in place of a reload, and several ports for one cache. |
