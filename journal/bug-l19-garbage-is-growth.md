# L19: overwrites evicted other sessions beside idle memory

Found by an independent tester (a model). `gat` or overwrites of constant data evicted items, although memory was on offer.

**Cause.** Garbage below the compaction threshold takes pages. The market bought only while the live bytes grew.

**Fix.** `FillRateEstimator` also counts the growth of the used pages beyond the live bytes, as far as rewrites explain it, and a tenant that rewrites with no free page
counts as growing. The lower thresholds of L6 alone made both scripts pass, but leave a tenant with a smaller margin exposed.

**Cost.** A tenant that overwrites holds up to an eighth more than its live bytes, in idle pages.

**Test.** `TenantAccountTest.BuysPagesForTheGarbageOfOverwritesAndPromotions`.
