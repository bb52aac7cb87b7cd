# n47: on a slow link, a forced drain fenced recently read items

Found by an independent tester (a model). With `max_bandwidth = "10MiB/s"` and no idle memory, the borrower lost its hot remote items, and kept unread local ones.

**Cause.** The fix of [L30](bug-l30-drain-ignores-notice.md) timed the last evacuation for 64 MiB/s.

**Fix.** That rate is divided among the lender's borrowers, and limited to half of `max_bandwidth`. A slower link that is not configured still starts
too late, since the tracker has no measured rate.

**Test.** `LeaseTest.BorrowerWithABandwidthLimitStartsToVacateInTime`.

**What remains.** On a slow link without `max_bandwidth`, a forced drain still loses recently read items. With the limit configured, the same run lost none.
`test_known_issues.py::test_forced_drain_on_a_slow_link_keeps_recently_read_items` shows it, and is expected to fail.
