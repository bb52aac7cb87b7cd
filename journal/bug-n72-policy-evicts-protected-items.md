# N72: the eviction policy evicted the items that the market protected

Found by an independent tester (a model).

**Symptom.** A tenant with a catalog and carts sold some pages to a neighbor's sale, and then lost 13% of its checkouts, although
it held three times its carts. Another lost young carts beside idle memory, while it kept cold sessions.

**Cause.** The market keeps the pages up to the LRU distance of the oldest protected item. The policy does not follow LRU: it
found that unread writes earn few hits, and evicted them early.

**Fix.** While LRU would keep all protected items in the pages that the tenant holds, the cache evicts in LRU order.

**Cost.** Such a tenant forgoes the policy's gain over LRU, about 10% of the misses in simulated workloads. A tenant whose unread
items exceed its pages even under LRU still evicts them early.

**Test.** `ProtectedOrderTest.CartsThatLruWouldKeepAreNotEvictedForACatalog`. Three of the tester's cases lost nothing after the
fix (one run each).
