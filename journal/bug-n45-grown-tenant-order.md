# N45: a tenant that has grown evicted recently read items before unread older ones

Found by a tester (a model), also in the previous release. A tenant grows from 64 to 128 MiB, its first 8,000 items are read twice, and a batch of new keys then evicted
a third of them. A forced drain evicted up to 99%.

**Causes.** Growth is not one: it only made the effect larger.

1. One read of old items makes the solver lengthen the lifetime of unread ones, here from 31 to 96 epochs. The read items have no sample at that age, so they kept LRU's
   lifetime, which is a negative offset. The horizon then fell, since the items that were to pay sat in late segments, and scaling cut the read items to half of LRU's lifetime.
2. The read items filled a long run of the earliest segments. After 8 cleanings that freed nothing for a waiting writer, which take under 1 ms, the stall margin evicted a segment of them.
   That cost 3% to 4% of them in every variant.

**Fix.** A group of read items that has no sample as old as LRU's lifetime gets offset 0. The plan keeps all of its items in any case. The stall margin grows quickly only once a write has waited 50 ms.

**Result.** Of the 8,000, the batch loses none in a local tenant, and 64 to 96 if they are borrowed, where the run takes longer than 50 ms to copy. The drain loses none. One run each.

**Failed.** LRU until the tenant has evicted half of its capacity: it does not cover a tenant that has evicted before, and cost 0.012 of LRU's misses. A floor of LRU's lifetime under
all scaled lifetimes: it did not help the drain, whose horizon is stale, lost more read items after earlier traffic, and cost 0.011.

**Cost.** Simulated misses against LRU's, 53 workloads: 0.905 before, 0.909 after, with n57's fix. After a read of most items, writes can wait 50 ms each until the cleaner has passed them.
Read items whose group has been followed for a turnover without further reads still go early, which is the policy's purpose.

**Tests.** `CapacityTest.ATenantThatHasGrownEvictsUnreadItemsBeforeRecentlyReadOnes`, `CapacityTest.ABurstOfWritesEvictsNoRecentlyReadItemFromTheOldestSegments`.
