# n1: one failed purchase made a slow writer evict

Found by an independent tester (a model). After one request had timed out, a 1 GiB tenant asked for nothing for 18 s and evicted 7 MB beside idle memory.

**Cause.** The next attempt was due only after the tenant had grown by 1/128 of its size, which is much more than a slow writer's lead.

**Fix.** Until then it tries every 500 ms, for idle pages only, so the competition for live pages is unchanged. It costs a look at the offers.

**Test.** `ItemRetentionTest.SlowWriterTriesAgainSoonAfterAFailedPurchase`.
