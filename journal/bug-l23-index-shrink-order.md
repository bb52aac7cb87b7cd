# L23: shrinking a tenant dropped its hottest items

Found by an independent tester (a model). A reload from 64 to 8 MiB lost 37 to 60% of the hottest small items, and stalled writers for seconds.

**Cause.** The index shrank to its limit, half of the remaining pages, and dropped whichever entries came last in a shard. Each of them first failed a full cuckoo search.

**Fix.** A shard that does not fit is filled in the order of last access, and the rest is dropped after the first failure.

**Rejected.** Shrinking only after the cleaner has evicted. The entries of remote items can exceed the limit by themselves, and no local eviction removes them.

**Test.** `CapacityTest.AShrinkingTenantOfSmallItemsKeepsItsNewestOnes`.
