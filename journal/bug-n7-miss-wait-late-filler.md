# N7: `miss_wait` released every waiter if the filler disconnected late

Found by an independent tester (a model). With `miss_wait = "600ms"` and a database read of 400 ms, the first client disconnected after
350 ms. 101 clients then caused 101 database reads, and not the promised two.

**Cause.** The waiter that took over inherited the first deadline, so the others missed before it stored.

**Fix.** The successor's miss starts a new deadline, and the waiters follow it. The tester's script then gave 2 reads.

**Cost.** Two promises conflicted: two database reads, and no wait beyond `miss_wait` after the first miss. If the filler dies just before the
deadline, no read can finish by then, unless it had been started while the filler lived, which would make two reads the rule. Sparing the database
is the purpose of the setting, so a wait can now last twice `miss_wait`, only after a change of the filler. A key changes its filler once, and a
pipeline extends its deadline once.

**Tests.** `test_documented_fill.py::test_filler_that_disconnects_late_*`, `MissWaitTest.Successor*`, `MultiGetExtendsItsDeadlineOnce`.
