# n108: small values are evicted right after their set (open)

Found by an independent tester (a model). A client repeatedly reads all items of a full tenant of 8 or 16 MiB, and then stores batches of ten values of 2 KB. Of about 140,000 sets, 5 to 21 missed at the get that followed
their batch, against 0 to 5 before the fixes of n45 and n57. Runs on a less loaded machine lost 78 to 99 of about 230,000. One run with 64 MiB lost none.

**Cause.** A trace shows the cleaner copying the whole tenant while a set of the batch waits, since every item has been read in the current epoch. It then ends the epoch. The batch's earlier values belong to that epoch too,
and ages within an epoch cannot be told apart, so they are as due as the items that were read before them. Earlier, the cleaner evicted recently read items before it had finished that pass (n45).

**Failed.** Skipping to a client segment only after a write has waited 50 ms, or only to one that is two epochs old. Neither changed the count.

**Not tried.** Ending the epoch once most of the tenant has been read in it, or evicting survivors before client segments of the same deadline. Both change the order for every workload.

**Not undone.** n45 and n57 evicted far more recently used items.

**Test.** `CapacityTest.ANewBatchOutlivesItemsThatWereReadBeforeIt`, expected to fail.
