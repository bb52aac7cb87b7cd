# N23: gets alone made a borrower evict

Found by a tester (a model). Reading random items five times each evicted over 1,100 of 50,000, beside 300 MiB of idle memory.

**Cause.** A promotion leaves garbage in a leased page, as an overwrite does, and the market bought nothing for it. A promotion that found no slot also counted as a waiting writer.

**Fix.** Promotions count as rewrites in the fix of L19, and one that gives up does not count as waiting.

**What is left.** With no memory on offer, a full tenant can still evict for that garbage, up to the compaction threshold.

**Test.** `TenantAccountTest.BuysPagesForTheGarbageOfOverwritesAndPromotions`.
