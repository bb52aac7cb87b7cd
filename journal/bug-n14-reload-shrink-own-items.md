# n14: shrinking a tenant evicted its items beside idle memory

Found by an independent tester (a model). Halving a full tenant evicted 38% of its items, while another server had room for all.

**Cause.** The pages were vacated in the reload's own step, before a replacement could be requested.

**Fix.** They get the local notice of [L29](bug-l29-reload-takes-live-pages.md), at its cost.

**Test.** `LentPagesTest.ShrinkingTheHolderMovesItsItemsToIdlePages`.
