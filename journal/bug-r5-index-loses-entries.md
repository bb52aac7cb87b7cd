# R5: the index lost items while most of the memory was free

Found by an independent tester (a model). It took a pause of 250 ms during a bulk load, or a refill right after a flush.

**Cause.** A writer whose shard was full evicted an entry after 200 ms of wall time. And a resize dropped the entries that did not fit the new table, of which a refill during a
shrink makes many.

**Fix.** The writer waits until the index has grown. Only a tenant that has evicted within the last second keeps the timeout. A shard that does not fit gets more buckets than
the others, so a resize drops nothing below the index's limit.

**Rejected.** Holding back writers during a shrink. By chance alone about one shard in 30,000 exceeds the planned size, so that would not have removed every loss.

**Cost.** A lookup has one more comparison, and one more load behind an enlarged shard. A writer can wait for as long as a resize takes.

**Tests.** `CapacityTest.AWriterThatIsPausedWhileTheIndexGrowsEvictsNothing`, `CapacityTest.ARefillDuringAShrinkOfTheIndexLosesNothing`.
