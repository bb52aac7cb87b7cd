# n46: a suspect lender blocked keys and replies without a bound

Found by an independent tester (a model). Behind a delay of 300 ms, `add` was refused for expired keys, and a begun reply waited, for as long as heartbeats were answered.

**Cause.** The first fix of [L33](bug-l33-full-link-drops-lease.md) never ended such a lease, and the replies at a silent lender rely on that end.

**Fix.** The lease ends after 30 s of unreachability. The better fix keeps the pages, and after a lease term lets `add` and `cas` invalidate their
key and closes begun replies. There was no time to check that no old value can return that way.

**Cost.** The keys stay blocked for up to 30 s, and L33 remains for longer congestion.

**Test.** `SlowLenderTest.UnreachableLenderLosesItsSessionInTheEndAlthoughHeartbeatsAreAnswered`.

**What remains.** Until those 30 s have passed, `add` of an expired key at that lender is refused.
`test_known_issues.py::test_add_of_an_expired_key_stores_at_a_lender_that_stays_suspect` shows it, and is expected to fail.
