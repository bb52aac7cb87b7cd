# n98: a crash just after a connection reset is not confirmed (open)

Found by an independent tester (a model). The peer connections were reset, and the lender was killed 0.3 s later. `add` was refused for its keys for 10.4 s,
until the lease ended. Before the fix of [n51](bug-n51-reset-counts-as-crash.md), it stored after 0.01 s. No answer has a wrong value.

**Cause.** `ExitDetector` needs the FIN of the lender's control connection, and the lender has none until its next renewal.

**Not attempted.** Without the FIN, the crash looks like a firewall's `reject` rule, and taking that for a crash overwrites live items.
Reopening the control connection at once would shorten the window.

**Test, expected to fail.** `test_lender_outage.py::test_keys_are_free_after_a_crash_that_follows_a_reset`.
