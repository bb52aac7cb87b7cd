# n148: behind a lender's wait, an open connection's set expired without a concurrent write (open)

Found by a tester (a model), as a regression of the late-close fix in bug-w6-abandoned-write-position.md. The reply was `STORED` and the key missed, in 20 of 20 rounds. It never gives an old value.

**Cause.** The doubt applies the history's approximations to open connections. Requests in one socket share the first one's date, so an earlier write of another connection overtakes them.
With `max_buffered = "4MiB"` and a flood of writes, the table also overflows into the filter, which knows neither the writer nor the key's own poll.

**Failed attempt.** While a connection waited, each poll that reported its socket counted the unread bytes, and a write got the date of its own first byte. The tester's script then lost 0 of 20.
But bytes that Nagle's algorithm had held back got too late a date, which brought back old values. It was undone: see bug-n178-nagle-late-close.md.

**Rejected.** One read for each date: each would need its own round trip to the lenders. Ignoring the filter, or undoing the doubt: both bring back old values. Exact writers and polls for any number of keys need unbounded memory.

**Tests.** Expected to fail: `test_write_that_joins_requests_behind_a_lender_wait_keeps_its_value`, `WriteBehindALenderTest.LaterWriteThatShares*` and `BatchThatInherits*`,
`WriteHistoryTest.OwnWriteInTheFilter*` and `EarlierWriteInTheFilter*`.
