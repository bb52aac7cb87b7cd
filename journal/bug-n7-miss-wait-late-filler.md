# N7: `miss_wait` releases every waiter if the filler disconnects late

**Open.** Found by an independent tester (a model). With `miss_wait = "600ms"` and a database read of 400 ms, the first client disconnected after
350 ms. 101 clients then caused 101 database reads, and not the promised two.

**Cause.** The waiter that takes over inherits the first deadline (`PendingFills::Client::~Client`), so the others miss before it stores.

**What remains.** All of it: there was no time, and no fix was attempted. A new deadline for the successor would break the other promise, that a get
waits at most `miss_wait` after the first miss. A `miss_wait` of twice a slow database read should leave the successor enough time.

**Test.** `test_known_issues.py::test_filler_that_disconnects_late_costs_one_more_database_read`, expected to fail.
