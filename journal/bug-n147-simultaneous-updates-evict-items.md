# N147 (open): simultaneous large replaces or appends of one key evict other items

The rest of N125, which an independent tester (a model) found with sets. Active uploads of `replace`, `append` and `prepend` take space as if their keys were distinct, so enough of them evict every older item, as before N125's fix.

**Tried.** N125's fix discarded them. Each refusal then removed the item that the other updates needed, with acknowledged appends (N145), from a quarter of the tenant on. N145's fix undid that part. There was no time for another attempt.

**Test.** `UnindexedChainTest.SimultaneousReplacesOfOneKeyEvictNoOlderItem`, expected to fail.

Since N155 this holds for sets too, as in release 0.2.0, and `SimultaneousUploadsOfOneKeyEvictNoOlderItem` is expected to fail as well.
