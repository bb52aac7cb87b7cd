# N133: `drain` counted idle pages beyond the limit of 32 lenders

Found by an independent tester (a model).

**Symptom.** The idle pages were on 50 servers, 6 MiB each. A drain of 240 MiB started without `--force`, and the borrower lost up
to 9,144 of 77,000 carts.

**Cause.** `forecast_drain` added up the idle pages of all servers.

**Fix.** Each borrower must also find its pages on its own server, at its other lenders, and at as many of the largest offers as
it has lenders left. That is the best case: a borrower that chooses smaller offers can still fall short, and the command then
reports the loss.

**Test.** `FleetCapacityTest.DrainCountsOnlyAsManyLendersAsABorrowerMayHave`, which fails without the fix. The test of N91 got a
further idle server, so that no borrower falls short alone; its assertion is the same.
