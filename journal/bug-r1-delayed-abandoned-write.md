# R1: an abandoned write whose bytes arrived late overwrote a newer value

Found by an independent tester (a model): a 1 MB set to a paused server, and a small one that the network delayed.

Cause: a write was dated by its last byte, and a connection counted as open until its close had arrived.

Fix, on top of bug-w2-abandoned-write-order.md:

- A request is dated by its first byte. Bytes that follow a backlog of 32 KiB keep its date, since the window may have held them back.
- The close can be held back too, behind later requests. Before a write that may be overtaken, a connection with a backlog reads ahead until
  the stream ends, slows down for 8 round trips, or exceeds what a client's kernel holds. That costs such a write 1 to 32 ms on a fast network, and buffer memory.
- A store that asks for a reply, on a closed connection, is dated by the connection's previous request. That is sound, since the request was
  sent after it. It costs the write of a client that half-closes a used connection, if another client has written the key since. The reply says so.

Rejected: ordering a waiting `set` ahead of a later one on an open connection. The connection's earlier commands, such as the `touch` that
it waits behind, have not taken effect yet, so its own order forbids it in just the cases that matter. Invalidating on every connection
with a backlog would delete the keys that two bulk loaders share.

What no server can do: a `noreply` write that the network delays past the newer one, followed by a close, is byte for byte and time for time
a later `set noreply` and a close, which must be stored. The same holds for a connection's first request, which `nc -N` sends. And a write
whose close arrives after it was executed is an ordinary write at that moment: bug-n40-round-trip-defeats-lookahead.md has the proof.
The docs list these.

Tests: `test_later_bytes_do_not_date_an_abandoned_write`, `EndpointTest.AbandonedWriteNeverOverwritesANewerOne`,
`OpenConnectionStoresItsBacklogOverNewerWrites`, `AbandonedWriteTest.StoreThatAsksForAReplyIsDatedByThePreviousRequest`.
