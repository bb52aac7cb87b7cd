# n69: with a healthy lender, some sets waited for seconds

Found by an independent tester (a model). 48 connections overwrote values of 500 KiB in a borrower. The median set took 10 ms, and the longest 3.8 s.

**Cause.** Parked writers were not served in order, as in n43.

**Fix.** That of n43: free slots go to the oldest write. All writes of a saturated tenant can then be older than 200 ms, so that one late chunk or a brief suspicion evicted at once.
A write now counts as late only after the writers have waited 200 ms during lag or suspicion.

**Result.** On an overloaded machine, the longest set fell from 6.5 s to 0.3 s with 48 connections, and from 10.5 s to 0.9 s with 200, at the same throughput.

**Cost.** Every write shares the wait: the median rose from 15 to 125 ms, and that of a small set from 4 to 106 ms. A write still waits for the CPU time of all older ones, which can exceed 200 ms.

**Tests.** `LaggingLenderTest.NoWriteLosesEverySlotToOthers`, `LaggingLenderTest.AShortFaultEvictsNothingForWritersThatHaveWaitedForEachOther`.
