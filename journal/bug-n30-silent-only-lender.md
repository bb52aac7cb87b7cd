# n30: a pause of the only lender evicts during a bulk load (open)

Found by an independent tester (a model): a pause of 400 ms evicted up to 1,921 of 50,000 items, with reserved pages free at that lender.

**Cause.** Local memory is full and no lender answers, so a write can only wait, fail or evict. A wait beyond 200 ms or an error makes default
clients fail over and read old values (W1), and a right answer goes before a kept item. A buffer for the pause would be outside the memory budget.

**What was done.** With a second lender, n26's fix moves the uploads there. With one, nothing was changed.

**Test.** `LaggingLenderTest.ALongSilenceOfTheOnlyLenderEvictsNothing`, expected to fail.
