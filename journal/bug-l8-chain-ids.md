# L8: a tenant that had grown refused its 1,048,577th large value

Found by an independent tester (a model). The tenant started with 1 MiB and was reloaded to 1.5 GiB.

**Cause.** Chain ids are the addresses of the first 256 segment ids, which with segments of 4 KiB are a million.

**Fix.** They take 4,096 segment ids, enough for the shortest chains at the page limit of every geometry. Rejecting the reload would have narrowed the documented range.

**Test.** `GeometryTest.ATenantThatHasGrownToItsLimitHasAnIdForEachChain`.
