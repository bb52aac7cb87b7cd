# N152: a fast fill beyond the size evicts before it has its share of credit (open)

Found by an independent tester (a model).

**Symptom.** Another tenant held all spare pages on credit. A tenant of 64 MiB then grew to 154 MiB at 50 MB/s, and lost 96 to
3,800 of 40,000 carts in 7 of 7 runs. Before N131's fix that began at about 80 MB/s. At 35 MB/s, or beside idle memory, nothing is
lost.

**Cause.** N131's fix limits the claim to the growth so far, so at a fill's start the lead is shorter than the holder's notice.

**Fix.** None. In the simulated fleet, twice the claim still evicted at 50 MiB/s and failed N131's test. Three times the claim
passed both, but by calculation it exceeds the idle memory of N131's real case, and still evicted at 67 MiB/s. N131's fix stays, since its loss
fell on another tenant while memory was idle.

**Test.** `ItemRetentionTest.FastFillGetsItsShareOfCreditInTime` is expected to fail.
