# L6: fast overwrites evicted items that fitted

Found by an independent tester (a model): 6% of 450,000 values that filled 93% of the tenant.

**Cause.** While writers had to wait, a segment was compacted only from a quarter of garbage on. That traded live items for throughput.

**Fix.** The threshold is 1/32 of a local segment and 1/16 of a remote one, and at most twice that while writers wait.

**Rejected.** Keeping the high threshold for tenants that overflow in any case. Overwrites of evicted keys look like growth, so one scan would
keep a tenant in that state for good.

**Cost.** A full tenant under saturating overwrites copies up to 15 bytes for each one that is overwritten, instead of 3.

**Test.** `CapacityTest.SaturatingOverwritesLoseNothingThatFits`.
