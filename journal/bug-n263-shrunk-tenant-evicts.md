# n263: a shrunk tenant evicted most of its items when its index grew

Found by an independent tester (a model). A tenant that a reload had shrunk from 1 GiB to 16 MiB evicted 40% to 76% of 90,000 items, beside free reserved pages.

**Cause.** It keeps its segments of 1 MiB, and so has 16 slots. Twelve were kept for data, which left four to the index and the directories, and a resize of the index needs those alone.

**Fix.** The metadata may always take half of the slots.

**What remains.** Such a tenant has 8 MiB for metadata, where one that started at 16 MiB has 12, and one block of the index still displaces the directories of 60,000 items at that limit.

**Test.** `CapacityTest.ATenantThatHasShrunkKeepsItsRemoteItems*`. `ATenantThatHasShrunkHoldsAsManyRemoteItems*` is the expected failure.
