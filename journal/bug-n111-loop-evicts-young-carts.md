# N111: beside a loop, some carts are evicted before LRU would evict them (open)

Found by an independent tester (a model).

**Symptom.** A tenant had a loop of 1.3 times its size, and two carts for each 100 gets. About 1% of the carts were missing at 65%
to 93% of LRU's lifetime. It is what remains of N72.

**Cause.** Not traced. A cache that always keeps unread writes lost none in three similar in-process runs, so the sampled decision
to keep them may be false at times.

**Fix.** None. LRU order, N72's first fix, kept the carts and took the loop's hits from about 60% to none.

**Test.** `test_eviction_order.py`, expected to fail.
