# n98: a crash just after a connection reset was not confirmed

Found by an independent tester (a model). The peer connections were reset, and the lender was killed 0.3 s later. `add` was refused for its keys for 10.4 s,
until the lease ended. Before the fix of [n51](bug-n51-reset-counts-as-crash.md), it stored after 0.01 s. No answer had a wrong value.

**Cause.** `ExitDetector` needs the FIN of the lender's control connection, and the lender had none until its next renewal.

**Fix.** A control connection that has been reset is opened again after 10 ms, also without a message. In the tester's case `add` stores after 0.01 s.
A connection that has timed out is not, since an attempt that is waiting for its SYN would delay the first renewal after a partition.

**Cost.** One handshake for each reset.

**Still open.** If a firewall rejects the lender's connections at the time of its crash, no FIN can arrive. The borrower then sees exactly the packets of a live lender
behind `reject` rules for TCP and UDP, and taking that for a crash overwrites live items (n51). So no fix is possible, and `add` is refused until the lease ends.

**Tests.** `MessagingTest.ReplacesAResetConnectionWithoutANewMessage`, which fails without the fix. For the open case, expected to fail:
`test_lender_outage.py::test_keys_are_free_after_a_crash_that_follows_a_reset`.
