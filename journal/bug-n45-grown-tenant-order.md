# N45: a tenant that has grown evicts recently read items before unread older ones (open)

Found by a tester (a model), also in the previous release. A tenant grows from 64 to 128 MiB, its first 8,000 items are read twice, and a batch of new keys then evicts
a third of them. A forced drain evicts up to 99%. A tenant that started with 128 MiB loses none.

**Cause.** Growth passes more than a turnover of epochs without an eviction, so the solver has a plan before the first one, and that plan lowers the deadlines of items that have been read.

**Tried, and not released** because it came too late to be tested: LRU until the tenant has evicted half of its capacity. In one run each, the batch then lost 320 of the 8,000 items instead
of about 2,800, and the drain 608 instead of over 7,000. Misses against LRU's rose from 0.904 to 0.916 over 39 simulated workloads. It does not cover a tenant that has evicted before it grows.

**Test.** `CapacityTest.ATenantThatHasGrownEvictsUnreadItemsBeforeRecentlyReadOnes`, which is expected to fail.
