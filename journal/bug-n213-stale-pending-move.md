# N213: a repaired server made another discard a running tenant

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** A source died in its shard's first move, and the operator gave the shard to another server. When the source rejoined, that server stopped the tenant.

**Cause.** The source committed its pending move, as every start does. The new home had left no entry, since the shard had never moved.

**Fix.** A table for such a shard takes over its entry, without the pending move. Withdrawing the move in `forget` was rejected: the source may have committed it, and would then serve again.

**Test.** `DirectorySyncTest.ARepairedServerCommitsNoFirstMove*`. The tester's script holds.

**Cost.** None.
