# N70: writes after a flush waited 200 ms and evicted items, with leased pages free

Found by a developer (a model) while testing the fix of L12 on real processes: in about 4 of 10 runs with slow readers, the refill after a `flush_all`
stalled once and lost 39 to 78 of 4,000 items. 0.3.0 does the same.

**Cause.** A flushed segment that stays for a reader remained in the `SegmentOrder`. If it was an overflow segment, it counted as staged, so the cleaner
waited for an upload that never started, until the writer's timeout made it evict.

**Fix.** A retained segment is withdrawn from the orders. That also keeps thousands of them from exhausting the bounded search for a victim.

**Wrong guesses.** The end of a reservation, and a lender that counted as congested after the large reads. A log of the space's state during the wait showed one
staged segment and no transfer.

**Test.** `LargeValueTest.AFlushedSegmentThatStaysForAReaderIsNoPendingUpload`.
