# n79: a bulk load over a slow link evicted beside free leased pages

Found by a developer (a model), from a tester's lead. Over 200 Mbit/s, 1 to 64 writers lost 9% to 59% of 200 MiB, even where no set waited longer than 50 ms.

**Cause.** Free slots behind a busy link did not count as free, so for a waiting writer the cleaner read back a remote segment and evicted it. That made the tenant count as full, after which no writer waited
for the link (n80).

**Fix.** No remote segment is evicted while those slots would cover the reserve and the writer may still wait. With n80's fix alone, 1% to 3% were lost; with both, none in one run each of 1 x 500 KiB, 8 and 32 x 100 KiB, and 64 x 10 KiB.
64 x 500 KiB still lose 61%: one value of each needs 1.3 s on that link, against the bound of 200 ms.

**Cost.** Such a load runs at the link's pace: 6 s instead of 1 to 4.

**Test.** `LaggingLenderTest.NoRemoteItemIsEvictedWhileFreeSlotsAreBehindABusyLink`.
