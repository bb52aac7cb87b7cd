# N91: `drain` underestimated the need of several borrowers

Found by an independent tester (a model).

**Symptom.** With 3 or 8 borrowers and just enough idle pages by the forecast, a drain started without `--force` and lost up to 2%
of their items.

**Cause.** The forecast subtracted every borrower's empty pages. The first borrowers bought those again, and the last found
nothing.

**Fix.** It subtracts the empty pages of only one borrower, the one with the fewest. A drain of several borrowers with large empty
reservations can therefore need `--force` although it would lose nothing.

**Test.** `FleetCapacityTest.DrainExpectsAllBorrowersButOneToReplaceTheirEmptyPages`

With the fix undone, the test fails.
