# N92: a few large unread items among a million tiny fills were not protected (open for small ones)

Found by an independent tester (a model). A neighbor's sale took the pages of all 20 carts of 1 MB in a tenant that also held a million 40-byte fills, in 8 of 9 runs.

**Cause.** The uniform sample has none of the carts. The sample of large items has them, but sees no misses, so it cannot tell a write from a fill.

**Fix.** `UnreadWriteSample` follows unread writes in proportion to their size, also after the uniform sample has dropped them. The cache says whether a store follows a miss. Its table
of recent misses was direct-mapped and forgot a fifth of a batch of 1,000, each of which would have protected the whole tenant, so it now has three ways. Four ways of 16 bits took a cart for a fill in an existing test.

**Rejected.** Counting every unread large item as a write, or counting writes exactly: one forgotten miss in a million would then stop a cache from lending.

**Cost.** 24 KiB more for the table, and up to 17 KiB for the sample. A large write that is deleted with `noreply` protects its pages until `idle_age`, and so does a large fill that comes thousands of misses
after its own.

**Open.** Unread writes that are both under about 1% of the tenant's size and too few for the uniform sample can be in neither sample, and are then for sale.

A sample of only the stores that follow no miss would have them. It was not built, since it would have forgotten fills too. `RecentMisses` alone, with random keys in one thread, takes this many of a million fills for writes:
0.6 if the misses come in batches of 100, 14 in batches of 300, and 515 in batches of 1,000. The 20 carts cannot be told from those, and each protects every newer item, so such a cache would stop lending.

**Tests.** `UnsampledCartTest.*`, of which `SmallWritesAreProtected` is expected to fail, and `ProtectedOrderTest.LargeWritesAmongTinyFills*`. The earlier expected failure showed the first case without the fix.

Its replacement had accepted 15 to 25 MB for the 20 MB of carts. It requires at least 20 MB again, and the estimate is 21.8 MB.
