# n5: one lender's crash lost a share of the large values far above its share of the pages

Found by an independent tester (a model): a lender with 9% of the pages took 42% of the values of 1 MB.

**Cause.** Each segment went to the lender with the fewest uploads and used slots, so the chunks of one chain went to all lenders in turn.

**Fix.** Segments with chunks go to one lender in runs of 64, or of a quarter of that lender's segments. A lagging, congested, stalled or full
lender ends a run.

**Failed attempt.** Runs without a limit put all of a tenant's items at one of two lenders, which `CauseTest` noticed.

**Cost.** Large values are uploaded over one link at a time. A value at the end of a run is still split, as are values of several runs' length.

**Test.** `LaggingLenderTest.TheLossOfOneLenderSparesTheLargeValuesAtAnother`. The tester's script now loses 13% of the values.
