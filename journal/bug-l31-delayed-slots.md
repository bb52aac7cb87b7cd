# L31: a drain evicted items while its target was paused or busy

Found by an independent tester (a model): up to a third of the items, after a pause of 1 s at the new lender.

**Cause.** Free slots at a suspect or backlogged lender counted as absent. The evacuation saw a tenant that was too small, and evicted the
segments that it should have moved. Those already read back then took the local reserve, which the cleaner restored by evicting.

**Fix.** Such slots are *delayed*. They count as space when the evacuation decides whether to evict, no read-back starts without space, and
`SpaceManager::defers_eviction` lets nothing be evicted for a reserve meanwhile. A waiting writer and a local release still evict.

**Cost.** If the target stays silent beyond the notice, the recalled pages are lost instead of the oldest items. While a lender with free slots is
silent, a writer waits for the cleaning of one segment each time that it fills one.

**Test.** `LaggingLenderTest.AnEvacuationWaitsForASilentOrBusyTarget`.
