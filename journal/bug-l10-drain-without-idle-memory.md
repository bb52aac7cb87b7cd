# L10: a drain that lost items reported success

Found by an independent tester (a model). With too little idle memory, `drain` cost a tenant a third of its items, printed "drained" and exited with 0.

**Cause.** The command knew only the lender's page count.

**Fix.** It compares the borrowers' needs with the idle memory in their zone, and refuses without `--force`. A member that does not answer
counts as empty, since it may only be paused. Because that is a forecast, `drain` and `recall` also read the borrowers' counters before and
after, and say how many items were lost. A drain that was not forced then exits with 1.

Letting the server cancel a drain that is about to lose items was rejected: after `--no-wait`, the operator would stop a server that still lends.

**Cost.** Both commands take 0.5 s longer if pages are lent, and a paused borrower delays a recall by 1 s. If a borrower found no replacement, its
count includes its ordinary evictions during the drain.

**Tests.** `test_drain_shows_progress_and_can_be_undone` and `FleetCapacityTest.Drain*`.
