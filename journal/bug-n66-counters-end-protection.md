# N66: busy counters made a tenant look rarely read

Found by an independent tester (a model).

**Symptom.** Five counters with 50,000 `incr` a second shared a tenant with carts, each of which was read once. A neighbor's sale
took 42% of the carts.

**Cause.** Every store counted as a write, but the filter of repeated hits dropped nearly all reads of the counters. So under 1%
of the writes seemed to be read, which ends the protection of unread items.

**Fix.** A store that replaces an unread write does not count again. Clearing the filter at each store was rejected, since
overwrites of a few keys that nobody reads would still outweigh the carts.

**Cost.** A tenant that only overwrites a fixed set of unread keys has no evidence left after the long window of 32 times
`idle_age`, and then keeps those pages.

**Test.** `CurveEstimatorTest.BusyCountersAndHeartbeatsDoNotOutweighWritesThatAreRead`. The tester's case lost no cart after the
fix (one run).

With the fix undone, the test fails.
