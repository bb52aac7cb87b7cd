# N125: stalled readers and uploads of large values evicted every item

Found by an independent tester (a model), also in the previous release. A tenant of 64 MiB lost all of its 24,000 carts to 70 clients that stalled within a value of 1 MB: in a reply whose value was then
replaced, or in a set. So it did to 200 clients that stored one key at once.

**Cause.** A value outside the index was evicted in LRU order, and its share of the tenant applied only beyond its deadline. Every older item went first.

**Fix.** `UnindexedChains` follows the values that clients hold outside the index. Before any eviction, those that will not become items are cut to a quarter of the tenant, the least recently active first:
replaced and deleted values, uploads that have not grown for 500 ms, and all but the longest upload of each key. The time in which a writer waits for space does not count as a stall.

**Rejected.** A limit on all uploads. Those of distinct keys become items, and a full tenant would refuse sets that LRU stores.

**Cost.** Beyond the quarter, such a reader is disconnected and such a set gets `NOT_STORED` at the tenant's next eviction, and no longer a turnover later. The refused set removes the key's value, as before.
Of the tester's 100 simultaneous sets of one key, 39 are stored.

**Regressions.** N145, N146 and N155. The rule for simultaneous uploads of a key has been undone, which leaves N147 open.

**Limit.** Uploads of distinct keys that stall within the same 500 ms evict what they would have evicted as items.

**Tests.** `UnindexedChainTest.*`, all of which failed without the fix, and `LargeValueTest.SimultaneousUploadsOfDistinctKeysCanTakeHalfOfAFullTenant` for the rejected limit.
