# N72: the eviction policy evicted the items that the market protected

Found by an independent tester (a model).

**Symptom.** A tenant with a catalog and carts sold some pages to a neighbor's sale, and then lost 13% of its checkouts, although
it held three times its carts. Another lost young carts beside idle memory, while it kept cold sessions.

**Cause.** The market keeps the pages up to the LRU distance of the oldest protected item. The policy does not follow LRU: it
found that unread writes earn few hits, and evicted them early.

**Fix.** While LRU would keep all protected items in the pages that the tenant holds, unread writes get the longest lifetime. The
first fix evicted all items in LRU order then. An independent tester (a model) showed that one held lock sufficed for that, which
took a loop from 69% hits to none.

The longest lifetime alone still lost young sessions beside cold ones. So LRU order remains for a tenant that also holds cold items.
In 1 of 8 runs of the tester's two mixes, 5 of about 58,700 items of one kind were still lost before `idle_age`; the first fix lost up to
14 in 2 of 8. Traces showed two causes: N119, and reads of a busy lender that timed out, whose items
were found 300 ms later.

**Cost.** Such a tenant keeps unread writes that the policy would have evicted. One whose unread items exceed its pages even under
LRU still evicts them early.

**Tests.** `ProtectedOrderTest.*`, and for the server's decision `wiring_test.cpp`:

| Change of `RunningTenant` | Test that fails |
| --- | --- |
| It never keeps unread writes | `CartsThatLruWouldKeepAreNotEvictedForACatalog`, `CartsLiveAsLongAsUnderLruAndTheLoopStillHits` |
| It never requires LRU order | `ColdItemsAreEvictedBeforeYoungOnes` |
| It always does, as the first fix did | `CartsLiveAsLongAsUnderLruAndTheLoopStillHits` |
