# L27: a scan took the pages of hot large values

Found by an independent tester (a model). A tenant had 1,200,000 cold tiny items and 200 hot values of 900 KB. A scan took pages of the hot ones, which then moved back and forth.

**Cause.** The tiny items lower the sampling rate to about 2%, so the sample had 4 large values on average, and sometimes none. The bytes in use
were wrong by half.

**Fix.** `LargeItemSample` samples hits and stores in proportion to the item's size. It adds the bytes that the uniform sample lacks to the
distance of the active items, and shifts the idle times with them. It is empty in a tenant whose items have similar sizes.

Sampling by size in the shadow queue itself was rejected: a miss and a delete have no size, so the counts of reuses would be biased.

**Cost.** One multiplication for each hit, and up to 100 KB. The curve of reuses is as noisy as before. A deleted large item counts as active for `idle_age`.

**Test.** `MixedSizesTest.LargeItemsInUseAreActiveAmongManyColdTinyOnes`.
