# n38: repeated pauses of 70 ms deleted counters

Found by a tester (a model), as a regression of the fix of [W1](bug-w1-silent-lender-fails-clients-over.md). From the third pause on,
`incr` answered `NOT_FOUND` after at most 82 ms.

**Cause.** A connection's budget of 200 ms was renewed only after a second without a wait, so separate outages added up.

**Fix.** It is renewed when the connection has no more input, and otherwise 50 ms after a wait, which covers a proxy's connection.

**Cost.** A backlog that takes longer than 50 ms to execute can wait for a second lender again.

**Tests.** `test_mutations_wait_for_a_briefly_paused_lender`, and `StaleValueTest.PendingRequestsShareOneWaitAndLaterOnesGetTheirOwn`.
