# N92: a few large unread items among a million tiny fills are not protected (open)

Found by an independent tester (a model).

**Symptom.** A neighbor's sale took the pages of all 20 carts of 1 MB in a tenant that also held a million 40-byte fills, in 8 of
9 runs.

**Cause.** The uniform sample has none of the carts. The sample of large items has them, but sees no misses, so it cannot tell a
write from a fill.

**Fix.** None yet. Counting every unread large item as a write would stop most caches with mixed sizes from lending. The cache
knows whether a store follows a miss, and could put that into the event.

**Test.** `MixedSizesTest.LargeUnreadWritesOutsideTheUniformSampleAreProtected`, expected to fail.
