# n265: `me` reported an existing item as absent

Found by an independent tester (a model). At a paused lender it answered `EN` for 991 items, whose values then returned.

**Cause.** It ran as a get, whose miss promises nothing.

**Fix.** It runs as the binary Touch does. An unavailable item is described from its directory, and a damaged one is removed, so that its absence is final.

**Cost.** `me` takes its key's lock.

**Tests.** `LenderOutageTest.DebugCommand*` and `AbsenceThatTheDebugCommandReportsIsFinal`.
