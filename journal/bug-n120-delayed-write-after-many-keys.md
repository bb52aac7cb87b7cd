# n120: a set that the network delayed won once 30,000 other keys had been written

Found by a tester (a model). A client lost its packets for 1.2 s, closed, and stored a newer value. With 60,000 other keys written before the retransmission,
the old value won in 99 of 100 trials.

**Cause.** Such a set is dated by its connection's previous request. An idle connection is not pending, so the history kept only its last 16,000 to 57,000 keys for it, and took
a key that it had dropped, or moved to the filter, for unwritten.

**Fix.** Keys that leave the table go to `RetiredWrites`: 8 bytes each, for 2 minutes, in 1/32 of `max_buffered`. If even that has dropped a write since the connection's previous
request, the set counts as overtaken. The tester's script then gave 0 of 100, with 60,000 and with 500,000 keys.

**Rejected.** That doubt alone, without the list: a loader that paused for 30 ms beside other loaders would lose its last sets. Counting idle connections as pending: every busy tenant would keep a full history.

**Cost.** 2 MiB for a tenant with 2,000 new keys a second, and 3 to 7% more CPU time for pipelined sets of new keys (three runs on a busy machine). If a connection is idle while over
250,000 keys are written within 2 minutes, and then sends a store that asks for a reply and closes at once, it gets `NOT_STORED` and the key misses. No bounded memory can tell that from a
delayed write. If it stays open and the request has 32 KiB, it waits for a lookahead of 8 round trips.

**Tests.** `DelayedWriteTest.*`, which failed without the fix, and `RetiredWritesTest.*`.
