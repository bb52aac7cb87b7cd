# n262: `replace` and `cas` of half of a tenant's size lost the key

Found by an independent tester (a model), in tenants of 4, 16 and 128 MiB.

**Cause.** The two values do not fit together, so the upload evicts the item. The condition is evaluated afterwards.

**Fix.** An upload of over a quarter of the local slots records its item's token and expiry in `UpdateTarget`. The update applies to that record if the item has gone, unless a flush or any other mutation of the key has come between.
Gets miss meanwhile, which is always legal. One record suffices, since two such updates do not fit either. An upgrade or a move drops it.

**Rejected.** An index entry without chunks would outlive an aborted upload, and an older program would serve it after a move.

**Cost.** Each mutation compares one hash.

**Tests.** `LargeValueTest.AValueOfHalfTheTenantIsReplaced*` and `AReplaceThatEvictsItsItem*`.
