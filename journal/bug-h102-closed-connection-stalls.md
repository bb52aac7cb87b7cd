# H102: one closed connection stalled every client of an old address

Found by an independent tester (a model). The stall lasted all of `miss_wait`, seconds under pacing, and minutes after a former home was lost. A paused former home also made a move's pause 5 s.

**Cause.** Every request waited until the home had executed and closed each closed connection, one timeout after another. After a second move, connections still passed through the former home.

**Fix.** A request now waits only for the [delivery](bug-w109-old-address-order.md) of a close. A home that the tenant leaves returns each forwarded connection, with its session and input, to the old address, which connects to the next home.
That is the path of a move back, and the move ends only after it. Closing those connections instead would make default clients fail over.
A chain remains if either server has release 0.4.0, or if the old address does not answer. A move back waits 1 s for such a chain.

**Cost.** At a second move, the old address holds all requests until the connections are back, or until none has come for 1 s. A connection that brings requests back later is closed.
With 3,000 connections on a busy machine, the slowest get took 0.75 s at a second move and 0.93 s at a move back, against 0.06 to 0.09 s at a first move.
In the tester's scripts, the unrelated get takes 1 ms instead of 5 s, and the move with a paused former home 20 ms.

**Tests.** `test_closed_connection_that_waits_for_a_fill_*`, `test_connections_survive_further_moves_*`, `ForwarderTest.AReturned*` and `ARetryOnANewConnection*`.
