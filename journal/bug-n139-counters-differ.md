# n139: counters differed from memcached's

An independent tester (a model) compared the change of each counter in `stats` with memcached 1.6.18, for single commands.

**Cause.** Meta and binary commands shared the counters of the text command that they resemble.

**Fix.** `md I`, an increment or decrement that creates its item, and an append or prepend with a token count as neither hit nor miss.

The other differences are now listed in docs/protocol.md: `mg T` and `mg N` on a miss, `me`, and a binary Delete with a wrong token. The
counters of gets also steer eviction, and the cache does not know a command's protocol.

**Test.** `TextProtocolTest.StatisticsOmitTheCommandsThatMemcachedOmits` and `AppendWithAMatchingTokenIsNoCasHit`. Both fail without the fix.
