# Moving a tenant

## Problem

A reboot or a retirement emptied a server's tenants. A move must carry 8 GiB at 1 GB/s or more, pause the tenant for under 200 ms, and leave its borrowed pages
where they are. An earlier attempt gave old values, so the commit protocol got its simulation before it ran on a server. This entry has the copy and the commit.
[tenant-manifest.md](tenant-manifest.md) has the state that they carry.

Figures are measured with `bench/tenant_move.py` over loopback, on 8 cores that both servers, a lender and the load share. No move has run between two machines.

## What is copied

| Option | Outcome |
| --- | --- |
| Demote all items into pages of the destination, and rebuild the index there (the first design) | Not built. It needs the tenant's memory twice at the destination, a log of the index's changes, and a decryption of every record. |
| Replay the items as sets | Not built. It loses the CAS tokens, the eviction order and the borrowed pages. |
| Copy the raw slots, and restore the upgrade's manifest on them | Chosen. No byte of the arena holds a slot number, so only the manifest's numbers change: in the slot allocator, the segments and the index's block lists. |

## How a round finds the changes

| Option | Outcome |
| --- | --- |
| Dirty bits that requests set | Not built. Even a hit writes to the index, so every request would pay, and one forgotten store would be an old value. |
| The kernel's soft-dirty bits, or write protection by `userfaultfd` | Not built. The arena has huge pages, so one write would dirty 2 MiB of the index. |
| Hash everything in the pause | Not built. At the 20 GB/s or so at which the index is hashed, 8 GiB would take 400 ms (extrapolated). |
| A counter of the expiries that change in place, for each segment | The first proposal. A tenant that touches its sessions changes every segment in each round, so it ends in the previous row. |
| Hash only what can change, and forbid changes in place meanwhile | Chosen. A touch writes a new record during a move, as it always has for a segment that is to be uploaded. |

So a complete segment is sent once, and the index, the directories and the open segments are compared in blocks of 512 bytes. The copier reads without a lock,
and hashes its own copy, so a torn read only causes another transfer. The last round runs on a paused cache, and is exact.

A slot's version is its segment's sequence and the number of times that the segment has changed its slot. The sequence alone is wrong: a page release can move the segment away
while the copier reads the slot, and a later one can bring it back. No random test found that case when the count was removed, so it has a test of its own.

## The commit

`move_protocol.h` has the steps. The source's two records and the destination's are the only durable state.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| The commit point | A step in the source's memory, after both servers have synced the move | An fsync as the commit would put the disk into the pause. The price: a source that crashes between its record and the commit moves its tenant empty. |
| When the records are written | After the first round | At the start, that window would be the whole copy. |
| Who repeats a lost verdict | The destination asks | A source that repeats it needs a durable list of its aborted moves. Now an unknown move is an aborted one. |
| A destination without a verdict | Waits, until the source answers or is forgotten | A timeout would let two servers serve. |
| When the manifest is restored | Once, before the commit. The leases get their new generations afterwards. | Restoring after the lenders' answers needs a trial before the commit, so twice the time. |
| The form of the protocol | Blocking code on a thread, against three interfaces | State machines without I/O would have needed a state for each step of two plain sequences. The simulation runs the same code, one thread at a time, in virtual time. |
| The channel | The peers' TLS handshake, and then AES-GCM frames under exported keys, on one connection | OpenSSL's records and parallel connections were not built, since this has twice the target. |

## Another machine

| Difference | Rule |
| --- | --- |
| The wall clock | The tenant keeps the clock of its first server, as an offset. Each request of the protocol bounds the difference from below, and the largest bound is used. So the clock never goes back, and loses only the fastest request's delay. Refusing a skew would have left the last second, in which an expired item returns. |
| The steady clock | The reader shifts every time point, by the same method |
| `page_size`, or an earlier state format | Refused |
| More local pages than the tenant's size, also if it grows during the copy | The destination admits it with all of them, and then shrinks it as a reload does. Shrinking it at the source first would evict what the destination's market can keep. A destination without that room refuses. |
| The destination is a lender | It keeps the lease, at itself. Vacating those pages first would evict their items in a fleet of two. |
| A lender does not answer | The destination waits for up to a quarter of `lease_term`, at least 1 s, and then drops its pages. The first version skipped the lenders that the source suspected, so one late read or an upgrade could have cost all items there. |
| Nonces | Each restoration encrypts new segments under a new key, and the source keeps its own after an abort |

## Results

A tenant of 8 GiB that borrows 1 GiB moves three times under 50,000 checked requests a second from 16 connections, all through its first address. The rate is its size over the command's whole time.

| Values | Items | GB/s | Pause, ms | Slowest request, ms | Of the pause: snapshot; transfer and restoration, ms |
| --- | --- | --- | --- | --- | --- |
| 100 B | 64 million | 1.54-1.70 | 73-82 | 65-88 | 33-40; 17-21 |
| 1 KB | 8.6 million | 1.69-1.80 | 51-70 | 47-69 | 16-19; 16-20 |
| 100 KB | 105,000 | 1.72-1.83 | 60-79 | 58-88 | 13-14; 32-40 |
| 100 KB, without the second change below | 105,000 | 2.01-2.35 | 55-109 | 86-108 | 10-11; 24-37 |
| 100 KB, without either (7 moves) | 105,000 | 1.71-1.96 | 108-209 | 120-245 | 25-55; 41-73 |

The first three rows ran while the machine's other cores were compiling.
None of 20,000 sampled keys was lost in any of them, where a cold start misses all, and no reply was.

The last row missed the target once. Its 12 MB of chain heads were copied into four fresh buffers, and the profile was mostly page faults. Each part of the manifest is now a frame.

The rest of the pause, up to 100 ms, looked like the lenders' round trip. That was a wrong guess: the destination's control thread was in the handshakes of the
17 forwarded connections. This machine's OpenSSL is configured for P-384, so each takes 4 ms, and the lenders' answers waited behind them.
They now precede the pause: see [tenant-placement.md](tenant-placement.md#forwarding).

Two loaders that overwrite 30 MB without a pause raise the last round to 14-37 MB, and the pause of a tenant of 512 MiB to 76-144 ms, on a busy machine.

## Faults

The simulation injects a kill, a pause, a partition, a reset or a disk error at each step of either side, and then overlapping ones during the moves among three servers.
It passed on its first run, so `mutation_check.py` has six mutations of the protocol and the copier, each of which it or the cache's tests detect.

The first runs of `move.interrupted_moves` on real servers found old values, none of them from the cache or the commit. The forwarder let a retry pass once its own
socket had taken the abandoned write, and a delayed link then delivered the two in the other order. After that fix, one client hung in 240 moves: a connection that returned
to its first server had lost bytes on the way. With both fixed, 120 interrupted moves gave no violation in 1.1 million operations, and exact ownership.
Of those, 71 finished, 35 were aborted, and 14 committed without a result for the command.

The checker had a false alarm too. If `get k k` returns one value, it credited the first lookup, although a concurrent set can make the second one hit. Its multi-gets now repeat no key.

## Not done

- The copy ignores `max_bandwidth`, and takes what TCP gives it from the server's borrowers.
- The source's other tenants wait for the snapshot too, since a worker frees the chains of a connection that closes.
- The pause grows with the index, by about 45 ms for each GB on 8 cores, and with the chains, as an upgrade's does.
- A tenant that changes faster than the link copies is refused, and not slowed down.

## Between machines

The question, which one machine cannot answer: do the rate and the pause hold over a real link, between hosts with their own clocks, with borrowed pages at a third?

Measured at 458fd936 on three virtual machines of 4, 4 and 2 cores. A tenant of 8 GiB with 1.28 GiB borrowed from the third had 560,000 items of 16 KB. It moved to an empty server, back, and there again,
while one client on the third incremented a counter at the address that it left.

| Move | Copy, GB/s | Pause, ms | Slowest request, ms | Sampled items with their value and TTL |
| --- | --- | --- | --- | --- |
| 1 | 0.24 | 127 | 134 | 5,600 of 5,600 |
| 2 | 0.27 | 124 | 129 | All |
| 3 | 0.26 | 150 | 164 | All |

One bare TCP connection between the same two machines carried 0.24 GB/s, so the link is the limit. No increment was lost or repeated, the reservation stayed, and the audit was exact.
