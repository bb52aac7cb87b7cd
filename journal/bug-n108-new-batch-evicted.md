# n108: small values were evicted right after their set

Found by an independent tester (a model). A client repeatedly reads all items of a full tenant of 8 or 16 MiB, and then stores batches of ten values of 2 KB. Of about 140,000 sets, 5 to 21 missed at the get that followed
their batch, against 0 to 5 before the fixes of n45 and n57.

**Cause.** The reads and the batch are in one epoch. The cleaner copies the whole tenant while a set waits, so all segments get that epoch as their deadline. Equal deadlines were cleaned in the order in which
the segments were opened, and the batch's segment was older than the copies. A stalled cleaner also skipped to it.

**Fix.** Client segments are the last of their deadline. A stalled cleaner skips only to a client segment that is older than every item that it has kept in the stall.

**Failed.** Skipping to a client segment only after a write has waited 50 ms, or only to one that is two epochs old: neither changed the count. The new order alone moved a pinned upload from one open
segment to the next without an end, which an existing test showed. An open segment of the cleaner therefore still follows the client segments.

**Cost.** Accesses within an epoch still have no order: an item that was read now goes before one that was written earlier in that epoch.

**Test.** `CapacityTest.ANewBatchOutlivesItemsThatWereReadBeforeIt`, which lost 46 values without the fix.
