# L18: deleting some carts evicted the others

Found by an independent tester (a model). After 40% of the carts were deleted, 17% of the rest were evicted, although they fitted the floor.

**Cause.** The market counts garbage beyond an eighth as idle, and returns pages for it. The evacuation counted only free slots as space, and evicted what was in those pages.

**Fix.** The evacuation evicts only if neither tier has a segment to compact. Otherwise its items move, and the cleaner makes space for them in its usual order.
The market and the cleaner take the eighth from one constant, `CacheUsage::kMaxGarbageShare`.

**Rejected.** Estimating the garbage from the live bytes, which include expired remote items.

**Test.** `CapacityTest.AnEvacuationCompactsGarbageBeforeItEvicts`.
