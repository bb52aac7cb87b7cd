# N174: a reload does not say how many items its own server's tenants lose (open)

Found by an independent tester (a model). It is the part that the fix for N78 left.

**Symptom.** With nothing idle, a reload that shrinks a tenant or its empty neighbor, raises that neighbor's floor, lowers `max_remote` or
leaves the mode `fleet` cost about 16,970 of 25,000 carts. The command exited with 0 at once, and said only that the file was in force.

**Cause.** `memtide reload` waits only for lent pages, and asks only their borrowers for losses.

**Why it is open.** No fix was attempted. The command would have to wait for local notices and for returns of borrowed pages, and the cache
would have to tell a reload's evictions from ordinary ones. The difference of the eviction counters would blame the reload for every
eviction of a full tenant. No small change gives a right count.

**Test.** `tests/cli/test_reload_losses.py`, expected to fail.
