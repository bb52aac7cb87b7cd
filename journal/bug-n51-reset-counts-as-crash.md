# N51: a firewall's TCP reset counted as a confirmed crash

Found by an independent tester (a model). A firewall rejected a live lender's peer port with TCP resets for 0.5 s. In two runs, 125 and
601 of 800 live items were lost: `add` stored over them, and `touch` answered `NOT_FOUND` and removed them. `cas`, `md C` and `incr` removed
theirs too. No old value was returned, and the lease survived. 898d004 lost none, so it was a regression of f53932c.

**Cause.** One `ECONNREFUSED` counted as the lender's exit.

**Fix.** `ExitDetector` also requires that the lender's control connection has ended with a FIN, which a firewall never sends, and that the lender
answers no datagram, which it still does behind a stopped TCP proxy. An idle control connection now ends with a reset.

A closed UDP port is not enough: a plain `reject` rule answers TCP and UDP exactly as a host without the process does.

A proxy that carries all of a lender's TCP and UDP in both directions, and then stops, still looks like a crash. Each absence that a command has
reported is then final, as after an eviction. The lease is not ended early, so the items that nobody asked for return with the proxy.

**Cost.** A crash whose FIN is lost, as during a partition, counts as silence until the lease ends or the lender restarts. Where ICMP is filtered,
the confirmation takes one `read_timeout`.

**Tests.** `test_lender_outage.py::test_firewall_that_rejects_a_live_lender_is_no_crash`, `PageIoTest.RefusedConnectionsAloneAreNoCrash`,
`PageIoTest.LenderThatAnswersDatagramsHasNotCrashed`.
