# n243: a move closed clients that received a large value in under 50 ms

Found by an independent tester (a model): three readers of 1 MB values at 1 Gbit/s, in 4 of 16 moves.

**Cause.** While any connection sent a chain, the hold released all of them, so they started further values. Whoever was within one after 50 ms was closed.

**Fix.** The hold lasts. A connection finishes its chain, and starts no further request. The script then closed none in 16 moves.

**Cost.** The tenant's other clients are held meanwhile, so a reader that has stalled adds 50 ms to the pause.

**Test.** `HeldEndpointTest.AMoveFinishesALargeValueAndStartsNoOther`.
