# N16: a tenant that a reload had shrunk held far less than its size

Found by a tester (a model). After a reload from 2 GiB to 16 MiB with 8 workers, a third of 10 MiB was evicted.

**Cause.** Each worker kept its own open segment, as the first size allowed, and those took half of the 16 slots.

**Fix.** The number of sets of open segments follows the present pages.

**What is left.** Segments keep their size, so such a tenant spends 5 of its 16 MiB on the index and the reserve. A restart removes that.

**Test.** `CapacityTest.ATenantThatHasShrunkKeepsNoOpenSegmentForEachWorker`.
