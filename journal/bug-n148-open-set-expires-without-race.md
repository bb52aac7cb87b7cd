# n148: behind a lender's wait, an open connection's set can expire without a concurrent write (open)

Found by a tester (a model), as a regression of the late-close fix in bug-w6-abandoned-write-position.md. The reply is `STORED` and the key misses, in 20 of 20 rounds. It never gives an old value.

**Cause** (from reading). The doubt applies the history's approximations to open connections. Requests in one socket share the first one's date, so an earlier write of another connection overtakes them.
With `max_buffered = "4MiB"` and a flood of writes, the table also overflows into the filter, which knows neither the writer nor the key's own poll.

**Not fixed.** No attempt was made, for lack of time. Ignoring the filter, or undoing the fix, would bring back old values, which are worse than misses.

**Test.** `WriteBehindALenderTest.LaterWriteThatSharesTheDate*` is expected to fail. The case of the filter has no test.
