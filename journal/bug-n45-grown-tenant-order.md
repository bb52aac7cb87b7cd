# N45: a tenant that has grown evicts recently read items before unread older ones (open)

Found by a tester (a model), also in the previous release. A tenant grows from 64 to 128 MiB, its first 8,000 items are read twice, and a batch of new keys then evicts
a third of them. A forced drain evicts up to 99%. A tenant that started with 128 MiB loses none.

**Likely cause, not confirmed.** Growth passes more than a turnover of epochs without an eviction, so the solver has a plan before the first one. That plan gives unread items a longer
lifetime than LRU's, and so lowers the deadlines of those that have been read.

**Not fixed,** for lack of time. The next thing to try is LRU until the tenant has evicted for a turnover, and `memtide-sim search` for what that costs.

**Test.** `CapacityTest.ATenantThatHasGrownEvictsUnreadItemsBeforeRecentlyReadOnes`, which is expected to fail.
