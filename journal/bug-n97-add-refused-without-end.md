# n97: `add` was refused without end while only heartbeats reached a lender

Found by an independent tester (a model). A firewall dropped new connections to a lender, whose control connection lived on. Its keys missed on `get`
and refused `add` for as long as the fault lasted.

**Cause.** The last fix of [L33](bug-l33-full-link-drops-lease.md) kept every lease that heartbeats renewed.

**Fix.** The transport reports a lender as blocked after each 30 s in which no probe completes its handshake. The tracker then ends the lease, unless a heartbeat
of the last 10 s took over 0.5 s: a link that is too full for handshakes delays heartbeats too. In the tester's case `add` is refused at 30 s, and stores at 45 s.

A timeout for any suspicion was rejected, since it brings L33 back.

**Cost.** A firewall that blocks new connections for over 30 s costs the items at that lender.

Counting every failed probe caused [n113](bug-n113-descriptor-shortage-ends-lease.md).

**Limit.** A lender that accepts connections but answers each read late, or whose heartbeats are late too, looks like a full link and keeps its lease.

**Tests.** `SlowLenderTest.BlockedLenderLosesItsSession*`, `SlowLenderTest.LinkThatIsTooFullForHandshakesCostsNoPage`, `LenderMonitorTest.*`.

Without the transport's report and the tracker's reaction, `LenderThatCompletesNoHandshakeIsRepeatedlyReportedAsBlocked` and
`BlockedLenderLosesItsSessionAlthoughHeartbeatsAreAnswered` fail.
