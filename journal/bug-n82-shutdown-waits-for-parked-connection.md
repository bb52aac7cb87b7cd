# N82: a shutdown waited for good for a parked connection

Found by an independent tester (a model).

**Symptom.** Clients were reading large borrowed values when their lender was paused. After SIGTERM, 4 of 10 borrowers never
exited, and kept their ports. 898d004 has it too.

**Cause.** An endpoint waits for its parked connections when it is destroyed. The control loop's timers wake those, and it had
stopped by then.

**Fix.** The endpoint wakes the cache's waiters after it has closed their connections, whatever they wait for.

**Test.** `EndpointTest.DestructionEndsTheWaitOfAParkedConnection`

Without the wakeup, the test fails.
