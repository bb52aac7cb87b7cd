# n262: `replace` and `cas` of half of a tenant's size lost the key

Found by an independent tester (a model), in tenants of 4, 16 and 128 MiB.

**Cause.** The two values do not fit together, so the upload evicts the item. The condition is evaluated afterwards.

**Fix.** An upload of over a quarter of the local slots records its item's token and expiry in `UpdateTarget`. The update applies to that record if the item has gone, unless a flush or any other mutation of the key has come between.
Gets miss meanwhile, which is always legal. One record suffices, since two such updates do not fit either. An upgrade or a move drops it.

**Rejected.** An index entry without chunks would outlive an aborted upload, and an older program would serve it after a move.

**Cost.** Each mutation compares one hash.

**Tests.** `LargeValueTest.AValueOfHalfTheTenantIsReplaced*` and `AReplaceThatEvictsItsItem*`.

## A regression: n340, `cas` was answered NOT_STORED

Found by an independent tester (a model). Other writes evicted both the item and the upload of a 5 MiB `cas` in a tenant of 16 MiB. 0.4.0 answered NOT_FOUND.

**Cause.** With an `UpdateTarget`, a `cas` reaches the write although its lookup is absent. The reply for a lost upload assumed that every `cas` there has an item.

**Fix.** It is answered NOT_FOUND, as any `cas` of an absent key. That has no cost.

**Test.** `LargeValueTest.ACasWhoseItemAndUploadAreEvictedReportsAnAbsentItem`.
