# n29: `md I` deleted its item, and `gat` dropped its TTL, at a lender that was only late

Found by a tester (a model): `read_timeout = "500ms"` and a pause of 350 ms, so the lender never became suspect.

**Cause.** The reads of these commands were optional, and failed at the gets' deadline.

**Fix.** That of [R6](bug-r6-silent-lender-drops-updates.md), which depends on the failed read and not on suspicion. `md I` now
waits, and a `gat` that misses keeps its TTL at home.

**Test.** `LenderOutageTest.UpdatesApplyAlsoIfALenderThatIsNotSuspectMissesARead`.
