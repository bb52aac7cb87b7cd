# Peer authentication

## Problem

Gossip and lease messages must be authentic and must not be replayable, on machines whose clocks step, with two
keys during a rotation, and within 16 MiB for an idle server in a fleet of 1,000.

## Datagrams

| Option | Outcome |
| --- | --- |
| A timestamp and a window | Rejected: one clock step splits the fleet, and a replay inside the window succeeds. |
| A counter for each sender | Not enough: a recording works at every other server, and after each restart. |
| Gossip over TCP | Rejected: three round trips for each random peer, or 1,000 open connections. |
| **A counter and the receiver's random token** | Chosen. |

First contact costs one round trip of two 74-byte datagrams, and a peer costs two small table entries. When the
table is full the receiver changes its token, so forgetting a counter never reopens a replay. Counters must
increase strictly: a reordered datagram counts as lost, which gossip tolerates anyway. In a one-way partition a
first contact fails in both directions.

With this, 1,000 server processes on one busy machine were up and joined in 6.8 s and 10.8 s (two runs).

A wrong key must produce an error on the joining side, which cannot verify the refusal. So the refusal is
unauthenticated and only logged. It carries no MAC, or anyone could fetch material for guessing the key.

## Rotation

"The first key signs, both are accepted" needs three fleet-wide steps in a fixed order. Sending one MAC for each
key costs 16 bytes, and any common key then suffices. A connection remembers its key and ends when that key is
removed. The sender checks before it writes and reconnects, so a rotation loses no message.

## Connections

TLS with a pre-shared key would also encrypt, but costs a pass over every page image and buffers for each of
hundreds of connections, and does not cover gossip. It was not measured. A challenge and response with HMAC gives
each connection a session key, which protects lease messages. Page frames carry no MAC.

## Host names

The first version used Asio's `async_resolve`. It has one thread for each loop, so a name whose lookup times out
delays first contact with every other peer, and the shutdown as well. Lookups now run on up to eight short-lived
threads, and are cached by host. The waiting side polls, so no lookup thread refers to a loop that may be gone.

## Fuzzing

Ten minutes each under ASan and UBSan found nothing: 14.1 million runs of the handshake target, 4.1 million of
the datagram target and 18.8 million of the page request target.

## TLS with a pre-shared key

Version 3 replaces the proofs and the MACs of control frames with TLS 1.3. Gossip keeps its MACs, since DTLS would need a session
with each of 1,000 servers.

- Page frames are inside TLS too, although their records are sealed already. Leaving TLS after the handshake would have kept requests
  forgeable. In `page_io_benchmark`, one run each on a loaded machine, a single read went from 31 to 32 us of CPU, a batched one from
  1.1 to 1.4 us, and bulk writes from 1.4 to 1.7 GiB/s down to 0.65 to 0.85 GiB/s.
- OpenSSL runs on memory and not on the socket, because flow control needs the kernel's arrival times.
- An OpenSSL client offers one external key, so during a rotation it reconnects with the second. Its identity marks the first attempt,
  which the server then does not log as a refusal.
- `SSL_VERIFY_PEER` on the shared context failed every handshake with "session id context uninitialized". Only the client sets it.
