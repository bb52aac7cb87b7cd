# N51: a firewall's TCP reset counts as a confirmed crash

**Open.** Found by an independent tester (a model). A firewall rejected a live lender's peer port with TCP resets for 0.5 s. In two runs, 125 and
601 of 800 live items were lost: `add` stored over them, and `touch` answered `NOT_FOUND` and removed them. `cas`, `md C` and `incr` remove
theirs too. No old value was returned, and the lease survived. Dropped packets lost none. 898d004 lost none, so it is a regression of f53932c.

**Cause.** `peer_connection.cpp` takes one `ECONNREFUSED` as an exit, and `lender_monitor.cpp` calls `set_crashed`, although the lender still
answers gossip.

**What remains.** All of it: there was no time, and no fix was attempted.

**Test.** `test_known_issues.py::test_firewall_reset_at_a_live_lender_does_not_let_add_overwrite`, expected to fail.
