# n148: behind a lender's wait, an open connection's set expired without a concurrent write (fixed in part)

Found by a tester (a model), as a regression of the late-close fix in bug-w6-abandoned-write-position.md. The reply was `STORED` and the key missed, in 20 of 20 rounds. It never gives an old value.

**Cause.** The doubt applies the history's approximations to open connections. Requests in one socket shared the first one's date, so an earlier write of another connection overtook them.
With `max_buffered = "4MiB"` and a flood of writes, the table also overflows into the filter, which knows neither the writer nor the key's own poll.

**Fix** of the shared date. While a connection waits, each poll that reports its socket counts the unread bytes (`QueuedInput`). After a wait of 50 ms, a write that looks overtaken starts a new group,
and gets the date of its own first byte. The tester's script then lost 0 of 20. A closed connection keeps the shared date.

**Rejected.** One read for each date: each would need its own round trip to the lenders. Ignoring the filter, or undoing the doubt: both bring back old values.

**Cost.** One `ioctl` for each poll that reports the socket of a waiting connection. About 100 bytes for each connection, and up to 8 KiB from a wait until its next requests.

**Open.** The two cases of the filter. Exact writers and polls for any number of keys need unbounded memory. Also, bytes behind 32 KiB or 512 arrivals share a date, since a full window may have held them back.

**Tests.** `test_write_that_joins_requests_behind_a_lender_wait_keeps_its_value` failed without the fix. `WriteBehindALenderTest.WriteThatJoins*`, `UploadKeeps*` and `QueuedInputTest.*` use the new interface.
Expected to fail: `WriteHistoryTest.OwnWriteInTheFilter*`, `EarlierWriteInTheFilter*` and `WriteBehindALenderTest.BatchThatInherits*`.
