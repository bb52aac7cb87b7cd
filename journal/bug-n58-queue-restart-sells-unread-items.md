# N58: a restart of the shadow queue ended the protection of unread items

Found by an independent tester (a model).

**Symptom.** A neighbor's sale took 40% to 80% of a tenant's unread carts, which fit its size. Before that, a reload had changed
the size by more than a factor of 2, or 300,000 tiny keys had expired in the tenant.

**Cause.** Both restart the shadow queue, which then knew only later writes. The fix of L3 protected the older items only until
the first measured reuse of any key.

**Fix.** The new queue keeps the time of the newest unread write that it has lost. Until `idle_age` after that, all items within
the size are protected. A flush clears it.

**Test.** `CurveEstimatorTest.UnreadWrites*`. The tester's three cases lost no cart after the fix (one run each).
