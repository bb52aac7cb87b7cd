# n264: compaction dropped damaged items whose replicas were intact

Found by an independent tester (a model): 18 and 65 of 7,500 items, while one lender's replies were damaged.

**Cause.** Maintenance always read the first copy, and dropped the segment after three damaged reads.

**Fix.** After a damaged read the copies take turns, so each has failed before the segment is dropped.

**What remains.** In four runs of that case, 0, 0, 1 and 1 items were dropped, and in one run 37 more missed while the damage lasted. The likely cause is that compaction's outputs have no replica at first,
and get one by an unverified read over the damaged link, as a move does.

**Test.** `ReplicationTest.CompactionReadsTheReplicaOfADamagedCopy`.
