# N111: beside a loop, some carts were evicted before LRU would evict them (open for the last steps)

Found by an independent tester (a model). A tenant had a loop of 1.3 times its size, and two carts for each 100 gets. About 1% of the carts were missing at 65%
to 93% of LRU's lifetime.

**Cause.** N72's fix gave unread writes offset 0, so they lived for the horizon. When the policy starts to renew a loop's items, those that are to pay for it are still in late
segments, and a trace shows the horizon at 27 epochs against LRU's 31. After a fallback to LRU, the renewed items count as young and shorten it too.

**Wrong guess.** That `can_keep_protected_items` changes between reports. In the trace it stayed true from before the first eviction.

**Failed.** LRU order, N72's first fix, kept the carts and took the loop's hits from about 60% to none. A minimum lifetime also without renewals: the shadow LRU lags
behind a shrinking tenant, so a drain kept old unread writes and evicted all newer read items. `test_slow_evacuation.py` showed that.

**Fix.** While unread writes are kept and other items are renewed, the cleaner evicts none that the shadow table's LRU still holds, up to twice the horizon. That holds only for segments at the cutoff, so not against a stall's margin or a lagging lender.

**Cost.** Such an item can be copied once or twice more, and other items go earlier in its place.

**Tests.** `ProtectedOrderTest.CartsBesideALoopLiveAsLongAsUnderLru`, which lost 7 carts without the fix. It replaces a process test of 31 s whose failure was uncertain.
`KeptWritesDoNotDisplaceNewerReadsInADrain` fails with the minimum lifetime of the failed attempt.

That replacement was weaker: 600 steps, a checkout at 91% of LRU's lifetime, and no decision by the server. `LoopWiringTest.CartsLiveAsLongAsUnderLruAndTheLoopStillHits` has the former loop, 2,500 steps and 94%
on the server's own classes, with a fixed hash function. It loses 7 carts without the fix.

**Open.** The restored test showed a rest of the bug, which depends on the hash function. Of about 2,400 checkouts, one was lost with 3 of 220 functions at 94% of LRU's lifetime, and 1 to 5 with 4 of 40 at 97% to 98%. In LRU order, those 40 runs
lost none. The likely cause is the sampling error of the shadow table's lifetime; it was not traced, and no fix was tried. `LoopWiringTest.CartsLiveUntilTheEndOfLrusLifetime` is expected to fail.
