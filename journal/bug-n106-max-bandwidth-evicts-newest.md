# n106: under `max_bandwidth`, a full tenant evicted its newest items

Found by an independent tester (a model), in the fix of n43. One client wrote in bursts at a fifth of the limit, and 604 to 739 of the newest 4,195 values were lost.

**Cause.** Each wait for `max_bandwidth` counted as lag, so nearly every transfer lagged. A full tenant does not wait for a lagging lender, and evicts local items, which are the newest.

**Fix.** Such a wait marks the lender as throttled instead. That counts only towards the 200 ms of one write. The tester's script loses nothing, and the longest sets in n43's scripts take 0.23 s and 0.21 s.

**Cost.** The writes of a full tenant are held to the limit again, each for at most 200 ms.

**Tests.** `LaggingLenderTest.AFullTenantWaitsForMaxBandwidthAndKeepsItsNewestItems`, `PageIoTest.AWaitForMaxBandwidthMarksTheLenderAsThrottled`.
