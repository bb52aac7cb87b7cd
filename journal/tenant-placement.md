# Placement and forwarding

[A move](tenant-move.md) copies a tenant and commits. This entry is about the rest: which server serves the shard afterwards, and what its old address does.
[The shard directory](shard-directory.md) has since replaced the way in which a server learns of a move.
All figures are measured on loopback, on shared CPUs of a loaded 32-core machine.

## Records

A shard is a tenant's name and a shard name, by default that of its first server. Its location has a move count, and the higher count wins.

| Question | Choice | Rejected |
| --- | --- | --- |
| Where are the records? | A file of their own | In the state file, which is renamed and ignored if it is malformed. These must stop the start, and hold secrets. |
| How does a table in the destination's file refer to a received shard? | By the key `shard` | By its name alone. After the next move, that table would start a new, empty shard at the old address. |
| When is a record deleted? | Never. Removing the table only ends the forwarding. | With the table. A rollback of the configuration would then serve. |
| How does a source without files learn of a move? | All servers exchange a directory of locations, and a start asks the seeds | Gossip has 1,350 bytes a datagram, and no point at which a joining server knows everything. Asking every member costs the square of the fleet when all start. |
| Does that source forward? | No, it refuses connections | Any holder of the cluster key could then announce a move and receive a tenant's clients. |

Each shard has a secret that only its homes know. It signs locations and admits forwarded connections, since a forwarder names the client's address and login.
That leaves one path: announce a move, then move the shard "back" with a new secret. So a server with an operator key receives tenants only from servers with that key.

## Forwarding

This describes 0.4.0. [The admission](forwarding-admission.md) and [the order of requests](bug-w109-old-address-order.md) have changed since.

| Option | Result |
| --- | --- |
| Connect to the tenant's new port as a client | `allow` would see the forwarder, and a session could not continue within a request or a login |
| Keep the peers' TLS for the whole connection | OpenSSL cannot hand a connection to the next program, so an upgrade of either side would close it |
| **Authenticate on the peer port, and then pass the bytes unchanged** | The new home treats the socket as any client's, and a client's TLS ends there |

A relay peeks, sends, and only then consumes. So it has no buffer to bound or to save, for two more system calls in each direction.

| One Python client, three runs | Direct | Forwarded |
| --- | --- | --- |
| A get of 100 B | 18-30 µs | 58-64 µs |
| Gets of 500 KB | 3.6-4.1 GB/s | 1.6-1.8 GB/s |
| Connect, get and close | 0.1 ms | 7.0-8.4 ms |

The last row is the peers' handshake, under an OpenSSL policy that prefers P-384. About 4 ms of it are on the new home's control thread, so a forwarder runs at most 8 at once.
Handshakes also dominated the pause. Now an idle client gets none until it sends, and the source makes those of the open connections before the pause:

| 500 active connections | Longest stall of a client | Time of the command |
| --- | --- | --- |
| Handshakes in the pause, 6 moves | 1,306-1,658 ms | 0.1-1.7 s |
| Before it, and unused ones closed when the command ends, 12 moves | 47-119 ms, and twice 850 ms | 2.3-4.4 s |
| Before it, and kept for 5 s, 12 moves | 28-80 ms | 3.4-4.6 s |

The source spends at most 5 s on that, so beyond about 600 active connections at this cost the rest stall as before.

### Abandoned writes

The first version let a retry pass once the abandoned connection's close was in the upstream socket. `move.interrupted_moves` found old values within 60 rounds, for both seeds:
two TCP connections are not ordered. Now the retry waits for the new home's close, and the same two runs pass. A wait for the kernel's acknowledgement would be shorter, but a TCP proxy between the servers defeats it.
The cost is that every client of the old address shares the wait of an abandoned request.

After a move back, a connection went from A through B to A. Its writes could then lose a race with direct retries at the same address, and it depended on B.

| Option | Cost |
| --- | --- |
| Close those connections | Failed requests, after which default clients fail over |
| Keep all clients behind the forwarder while one remains | Its thread and its handshakes, for as long as a proxy runs |
| **Half-close the loop, and take the session and the input from its other end** | Each connection lists its relays |

That first timed out after 5 s: B's old endpoint kept a duplicate of each descriptor until the move was confirmed, so no close reached A.
Then a client hung once in 240 interrupted moves. A server that dies in the loop closes its connections too, so A could continue a stream with a hole. Now a marker must come back in both directions.

A retry at the new address does not pass the forwarder. Only a lone `set` is covered: the forwarder reports how long it has held the request, and the new home invalidates the key (10 of 10 trials with a paused forwarder).

### What a move closes

TLS sessions end at the old home, so they are closed as in an upgrade. So is a connection that still receives a chain after 50 ms: a write at the new home could reuse the chain's id before the connection arrives.
Partial uploads continue, since their chains are outside the index and are kept for 30 s.

## Evacuation

A departing tenant takes its lent pages back within 1.8 lease terms, whereas a drain waits for the borrowers. So `evacuate` drains first, unless the borrowers need the idle memory that the tenants take along.

`bench/evacuate.py`: 8 servers with a shard of 128 MiB each and one spare server, 200,000 carts, and 4 clients of twemproxy, half of whose requests are writes.
Each server is evacuated, the clients change to a proxy with the new pool, and the server is killed and started.

| Run | Requests | Failed | Lost | Stale | Pauses |
| --- | --- | --- | --- | --- | --- |
| 1 | 829,472 | 0 | 0 | 0 | 15-79 ms |
| 2 | 825,920 | 0 | 0 | 0 | 23-41 ms |
| 3 | 820,864 | 0 | 0 | 0 | 13-26 ms |

Half of those requests are the load and the final read. The spare server is needed because two shards of a tenant never share a server. twemproxy cannot reload a pool, hence the second proxy.
