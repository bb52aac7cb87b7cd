# N152: a fast fill beyond the size evicted before it had its share of credit (partly open)

Found by an independent tester (a model).

**Symptom.** Another tenant held all spare pages on credit. A tenant of 64 MiB then grew to 154 MiB at 50 MB/s, and lost 96 to
3,800 of 40,000 carts in 7 of 7 runs. Before N131's fix that began at about 80 MB/s. At 35 MB/s, or beside idle memory, nothing was
lost.

**Cause.** N131's fix limits the claim to the growth so far, so at a fill's start the lead is shorter than the holder's notice.

**Fix.** The writers wait for the pages that their tenant has bought, as an owner's do for its own (N138). That needs unread writes
in over half of its depth, no cold items, and under a page of evictions in about the last second. A leased page resets the timeout too.

A larger claim was tried first. In the simulated fleet, twice the claim still evicted at 50 MiB/s and failed N131's test. Three times
the claim passed both, but by calculation it exceeds the idle memory of N131's real case, and still evicted at 67 MiB/s.

**Cost.** Where nothing is idle, a write of such a fill can wait for up to 200 ms.

**Tests.** `ItemRetentionTest.FastFillGetsItsShareOfCreditInTime`, whose simulated tenant now waits as the cache does,
`TenantAccountTest.UnreadWritesAwaitRequestedPages*` and `LentPageWaitTest.ALeasedPageResetsTheTimeout`. The tester's
script lost 1,877 to 7,292 carts in 4 runs without the fix, and none in 8 with it, at 50 to 200 MB/s. An earlier version of the same wait lost 64 in one of 6.

**Still open.** The notice is 250 ms, or 500 ms on the buyer's own server, so it can outlast the wait. A tenant that was nearly full at the
start lost carts in 3 of 8 runs: 128 and 916 at 50 MB/s, and 20,052 at 200 MB/s. A notice of 125 ms lost none in 6 runs of the original case, but
it halves the holder's time to move its newer items, and that cost was not measured. `FastFillOfANearlyFullTenant*` is expected to fail.
