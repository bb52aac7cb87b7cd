# n47: on a slow link, a forced drain fenced recently read items

Found by an independent tester (a model). With `max_bandwidth = "10MiB/s"` and no idle memory, the borrower lost its hot remote items, and kept unread local ones.

**Cause.** The fix of [L30](bug-l30-drain-ignores-notice.md) timed the last evacuation for 64 MiB/s.

**First attempt.** That rate was divided among the lender's borrowers, and limited to half of `max_bandwidth`. A slow link that was not configured still started too late.

**Fix.** During a notice the borrower also times a read-back of a sample, and plans with half of that rate. Earlier transfers cannot give the rate: there may have been
none for hours. A transfer that needs more than half of the notice gets up to 7/8 of it, and tenants at one lender divide the rate.

Below about 40 Mbit/s, transfers were [too slow for another reason](bug-n73-transfers-stall-on-a-very-slow-link.md).

**Cost.** A few reads of at most 1 MiB in each notice. Trusting a single sample caused [n96](bug-n96-stalled-sample-vacates-early.md).

**Tests.** `LeaseTest.BorrowerWithABandwidthLimitStartsToVacateInTime`, `LeaseTest.BorrowerOnASlowLinkStartsToVacateInTime`, `test_slow_evacuation.py`.
