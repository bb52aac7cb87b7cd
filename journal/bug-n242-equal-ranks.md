# n242: two connections with equal ranks crashed the server

Found by an independent tester (a model): after a tenant had moved back, four clients pipelined `incr` in a pause, and closed.

**Cause.** Reclaimed connections had no accept index and no timestamps. `add_entry` looked only at the first entry of a rank, and added a second for the same batch. One of them outlived the batch.

**Fix.** The table adds a number of its own to each rank, so no caller can cause a tie.

**Cost.** 8 bytes for each batch.

**Test.** `PendingWritesTest.ConnectionsWithEqualRanksRunInTurnAndLeaveNoEntry`.
