# N90: credit stayed ended after a flush

Found by an independent tester (a model).

**Symptom.** A tenant stored 25 times its size, was flushed, and then lost 61% of new carts beside 506 idle pages.

**Cause.** A scan ends a tenant's credit, and a flush kept the scan's frontier.

**Fix.** A flush starts a new surge.

**Test.** `CurveEstimatorTest.AFlushEndsTheSurgeOfAScan`

With the fix undone, the test fails.
