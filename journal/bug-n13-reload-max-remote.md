# n13: forbidding remote pages evicted their items beside idle local memory

Found by an independent tester (a model). A reload to `max_remote = "0B"` or `mode = "local"` evicted 62% of a tenant's items.

**Cause.** The excess pages were vacated in the reload's own step, so the market bought no replacement.

**Fix.** They get a notice, with the fix and the cost of [L29](bug-l29-reload-takes-live-pages.md).

**Test.** `LentPagesTest.ForbiddingRemotePagesMovesTheItemsToIdleLocalOnes`.
