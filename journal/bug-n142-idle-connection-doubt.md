# n142: an idle connection's set was refused sooner and for longer than documented

Found by a tester (a model), as a regression of n120's fix. A connection was idle during 600,000 writes, and then sent a `set` of its own key and half-closed. It got `NOT_STORED`, even 130 s later.

**Cause.** The 2 minutes counted from when the writes left the table, which can be at the next write, hours later.

**Fix.** `RecentPolls` tells which polls are older than 2 minutes. Dropped writes of those polls overtake nothing.

**Repeated writes.** `RetiredWrites` kept each write, so 60,000 keys filled it too. When it is full, it now removes the writes that a later one of their key supersedes, at most once for each half of its size.
After 900,000 writes of 60,000, 90,000 and 120,000 keys, 0, 0 and 16 of 50 sets were refused (before: 37, 50 and 50). It costs two insertions in a temporary hash table for each retired write. On a busy machine that was below the noise:
7.7 s and 8.1 s of CPU time for 6 million new keys, as medians of five runs from 5.3 s to 9.9 s.

**Open.** With more keys within the 2 minutes the set is still refused. Any fixed memory has two sets of written keys that leave it in the same state, one with the set's key and one without. In the first, the set may be a delayed
one, and storing it would bring back an old value. So it is refused in both, and a larger `max_buffered` only moves the limit. An open connection's first large write then waits in lookaheads:
120 ms in place of 28 ms for 2,000 sets at a round trip of 2 ms.

**Tests.** `RetiredWritesTest.RetentionTimeCountsFromTheWrites*` fails if `may_contain_write` ignores `first_recent_poll`. No test covers the passing of that poll from `ArrivalMonitor` through `WriteHistory`:
both read the real clock, so it would take 2 minutes. `RepeatedWritesOfFewKeys*` failed without its fix. `DelayedWriteTest.UnwrittenKeyIsStoredAfterManyOtherWrites` is expected to fail.
