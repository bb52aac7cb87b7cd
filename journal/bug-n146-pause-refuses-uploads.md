# N146: a pause of the home server made active uploads count as stalled

Found by an independent tester (a model), as a regression of N125's fix. After a pause of 0.7 s, 11 to 15 of 150 large sets of distinct keys in a full tenant got `NOT_STORED`.

**Cause.** The clock of `UnindexedChains` counted the whole gap between two maintenance steps.

**Fix.** A gap counts for at most 100 ms.

**Cost.** An idle tenant takes five steps to notice a stall.

**Test.** `ConcurrentUploadTest.ServerPauseIsNoStall`, which failed without the fix.
