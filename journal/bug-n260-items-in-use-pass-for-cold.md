# n260: items in use passed for cold, and were evicted beside idle memory

Found by an independent tester (a model), in three forms. Each needs one item older than `idle_age`, since only then does the market trust the shadow queue's item sizes.

| Form | Lost | Error of the size | Fix |
| --- | --- | --- | --- |
| Compressible carts with appends | 61% | Counted as compressed, though such a chain stays plain | It counts as plain |
| Incompressible values after compressible ones | 69% | The savings came from the older values | The curve counts on savings only once compression has caught up with the writes |
| Small remote items | 5% | No tag and no directory entry | The distances are scaled to the real bytes |

**The common fix** is that scaling. The queue counts its keys, and compares the bytes of as many of its newest ones as the cache holds with what the cache really uses.
So a tenant without cold items keeps all of its pages, whatever the estimate. It corrects only the mean, and cold items can hide an error of the others, so the first two forms needed their own fixes.

**Rejected.** Counting plain sizes throughout would keep a compressible tenant's cold pages from sale. A bound from the growth of the live bytes says nothing about a steady tenant.
The first version reset the savings, which the eviction policy uses too: that cost 0.2% to 0.5% more reads on `json_2kb`. Now only the curve ignores them.

**Cost** (simulated). `json_2kb` has 0.25% more database reads, in each of three seeds. The first version changed them by -0.2% to 0 on seven other workloads.
In 40 seeds of `search fleet`, the reads against trading off went from 0.3331 to 0.3334, with n261.

**Tests.** `ActiveBytesTest.*CountWith*`.
