# R18: the manual's `add` sample stored an old row

Found by an independent tester (a model).

**Symptom.** Under "Filling the cache without stale values", a reader missed, read the row and called `add`. If a writer updated
the row and deleted the key in between, the `add` succeeded and the old row stayed.

**Cause.** `add` loses only to a write that leaves an item.

**Fix.** The sample is gone, and the section points to the `add` and `cas` fill of guarantees.md. The document was wrong, not the
code: memcached's `add` does the same.

**Test.** `test_late_fill_does_not_store_an_old_row` now requires that the fill which it runs is the only one in the manual.
