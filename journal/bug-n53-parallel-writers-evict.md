# n53: parallel writers evicted items beside empty borrowed pages

Found by an independent tester (a model).

**Symptom.** With no fault, 64 to 500 connections that stored values of 100 to 1,000 KiB lost 18 to 65% of them, although the
tenant had reserved enough empty pages.

**Cause.** The first fix of n43 evicted whenever any write had waited 200 ms. Waiters are not served in order, so among many
writers one always had, while the transfers ran at full speed.

**Fix.** A late write causes evictions only if the lender lags. The tester's script then lost nothing in four runs. That reopened
n43 under `max_bandwidth`, until its second fix.

**Test.** `LaggingLenderTest.WritersThatOnlyWaitForEachOtherEvictNothingAndFinishInTurn`.
