# n118: a pause of the home server used up a connection's wait for a lender

Found by an independent tester (a model), as a regression of the fix of [W1](bug-w1-silent-lender-fails-clients-over.md). The home server paused for 0.5 s during a get
of a borrowed item, and the lender answered 100 ms after it had resumed. All 100 `incr` behind that get answered `NOT_FOUND`, and their counters were deleted.

**Cause.** A delayed round trip was charged to the connection's 200 ms with its whole duration. Also, a read that started during an outage compared the rest of
that budget with the whole outage, so the earlier part counted twice.

**Fix.** The reader, which already discounts its own pauses, reports how long each read has waited. Only that time is charged, and compared with the budget.

**Cost.** A pause still counts as up to 25 ms.

**Tests.** `StaleValueTest.PendingRequestsShareOneWaitAndLaterOnesGetTheirOwn`, whose last check is new, and `PageIoTest.PausedBorrowerDoesNotBlameTheLender`.
