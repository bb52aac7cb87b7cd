# n142: an idle connection's set was refused sooner and for longer than documented

Found by a tester (a model), as a regression of n120's fix. A connection was idle during 600,000 writes, and then sent a `set` of its own key and half-closed. It got `NOT_STORED`, even 130 s later.

**Cause.** The 2 minutes counted from when the writes left the table, which can be at the next write, hours later.

**Fix.** `RecentPolls` tells which polls are older than 2 minutes. Dropped writes of those polls overtake nothing.

**Open.** Within the 2 minutes the set is still refused, also after 10 writes each of 60,000 keys, since `RetiredWrites` has no index and keeps each write. An open connection's first large write then waits in lookaheads:
120 ms in place of 28 ms for 2,000 sets at a round trip of 2 ms. There was no time for an index. Undoing n120's fix would bring back old values.

**Tests.** `RetiredWritesTest.RetentionTimeCountsFromTheWrites*` fails if `may_contain_write` ignores `first_recent_poll`. No test covers the passing of that poll from `ArrivalMonitor` through `WriteHistory`:
both read the real clock, so it would take 2 minutes. `DelayedWriteTest.UnwrittenKeyIsStoredAfterManyOtherWrites` is expected to fail.
