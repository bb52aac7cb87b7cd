# L20: the garbage search missed most segments after a sale

Found by an independent tester (a model). A tenant that had once borrowed ten times its size evicted carts that filled 79% of it, beside segments
of pure garbage.

**Cause.** The search sampled 128 of all the segment ids that had ever been used, so it saw a dozen live segments. Any tenant of more than 128
segments could miss garbage in the same way.

**Fix.** `SegmentSearch` visits every segment of a tier. It keeps the best one in 256, or repeats an empty result for as many calls, so that its
mean cost stays constant. Three siblings were fixed with it: a remote segment was evicted while a local one held garbage, a waiting writer
evicted before the scan for expired items, and an evacuation ignored garbage (L18).

**Rejected.** A list that workers fill when a segment crosses the threshold: it adds to every overwrite, and misses expiry in leased pages.

**Tests.** `CapacityTest.FindsGarbageAfterManySegmentIdsHaveBeenUsed`, `CapacityTest.CompactsLocalGarbageBeforeItEvictsRemoteItems`,
`ExpiryTest.AWaitingWriterGetsExpiredBytesBeforeLiveOnes`.
