# N144: fast overwrites evict in a small tenant that is 92% to 93% full (open)

Found by an independent tester (a model).

**Symptom.** A tenant of 16 MiB with 4,396 values of 3,500 bytes evicted about 750 under overwrites and `gat` from four connections. memcached evicted none. Nothing is lost at 90%, or with one connection.

**Cause.** While writers wait, the threshold for compaction doubles to 1/16, as architecture.md says. A segment holds 18 such records, so one with a single overwritten record is no longer compacted. Together with
the segments' unused tails (3%) and the reserve, that garbage exceeds the free space.

**Attempts, neither kept.**

1. Double the threshold only while the tenant evicts or has free leased slots. The test passed, but 2 of 5 runs on real processes still evicted, probably because one eviction doubles it again.
2. Double it only while leased slots are free. None of 3 such runs evicted. But saturating overwrites of a tenant that is 85% full fell from 1.76 to 1.00 million in 5 s, in one run on a busy machine, and there
   was no time left to test its effect on the bounds of a writer's wait. It is the next thing to try.

**Test.** `CapacityTest.WritePressureStartsNoEvictionInANearlyFullTenant` is expected to fail.
