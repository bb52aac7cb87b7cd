# L5: items that are written once and read once missed 60% at 80% of the size

Found by an independent tester (a model). memcached misses none, because an item's first hit does not move it.

**Cause.** That is LRU: items that have been read displace unread ones. The solver needs samples of every age before it shortens a lifetime.

**Fix.** `SingleReadDetector` sees, within two epochs, that most new items get a late first read and that under an eighth get a second. Items that have been read
once are then due with their segment, which is the order of the writes.

**Failed.** The first version also fired on one burst of late reads, and a batch then evicted up to 9% of those items. It now needs such reads in two epochs in a row
(`CapacityTest.OneBurstOfLateReadsRenewsItsItems`).

**Rejected.** memcached's rule as the default. A tenant would then lose an item that was read a moment ago, without any evidence.

**Limit.** The evidence needs first reads before the first eviction, so with a delay above about 90% of the size the first items can still miss.

**Test.** `CapacityTest.KeepsValuesWhoseOnlyReadFollowsMostOfATurnover`.
