# n77: a brief suspicion of a lender evicted at once

Found by an independent tester (a model). Ten connection resets, or ten pauses of 100 ms beside a reader, evicted 1% to 11% of a load that fitted the reserved pages.

**Cause.** A suspect lender's slots counted as unusable, so a writer evicted without using its 200 ms.

**Fix.** It waits during the first 200 ms after any lender with free slots has become suspect. The tester's script then lost nothing with resets (one and three lenders), and with pauses of 100 and 150 ms.
The first version timed from the first suspect slot, so one lender's outage ended the wait for all others.

**Cost.** See n30.

**Tests.** `LaggingLenderTest.AShortSilenceOfTheOnlyLenderEvictsNothing`, `LaggingLenderTest.AShortSuspicionEvictsNothingDuringTheOutageOfAnotherLender`.
