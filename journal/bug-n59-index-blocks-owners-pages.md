# N59: a neighbor with tiny items never returned an owner's pages

Found by an independent tester (a model).

**Symptom.** An empty tenant lent half of its pages to a neighbor with 1.9 million tiny items in remote pages. When the owner
filled, it lost 13% to 30% of carts that fit its size.

**Cause.** The local pages that the index of the remote items needs were not for sale, also to their owner.

**Fix.** An owner can recall all of a neighbor's pages beyond that neighbor's size. The neighbor's index then shrinks and evicts.
Limiting the remote tier by the size instead would have evicted items while memory was idle. Half of the runs still lost carts
after this change, which led to N64.

The first version always did so. An independent tester (a model) showed that the neighbor then lost a quarter of its items beside 450 MiB
of idle memory. Now an owner that can borrow idle pages leaves those of the index.

**Tests.** `ItemRetentionTest.OwnerBorrowsIdlePagesInsteadOfThoseOfANeighborsIndex`, `LentPagesTest.OwnerTakesItsPagesFromAHolderWhoseIndexNeedsThem`

**Open in 0.3.0.** The holder could be slower than the owner's fill. Once its local pages are mostly index, each further one needs about 100,000
evictions of remote items, and it gave up 10 to 20 pages a second. In single runs the owner lost nothing at 5 MB/s, 0.2% to 9% at 20 MB/s,
and 0.5% to 8% at 50 MB/s, and nothing beside values of 1,000 bytes. Evicting instead of waiting for uploads does not end that.
A faster way to shrink the index was not tried. `test_tiny_item_holder.py` failed in 4 of 5 runs.

Since N138 the owner's writers wait for each page, which covers the holder's usual 20 to 110 ms. The test still failed in 5 of 14 runs. In the three that were traced, the holder
had returned no page for over 200 ms, which ends the wait. Why it pauses was not traced.

N168's fix does not cure it: the test then failed in 8 of 10 runs, and in 10 of 10 before.

**In 0.4.0** the test passes, and is an ordinary one: 10 of 10 runs, 4 of 4 on one contended CPU, 16 of 16 with a get before each set, half of those unpaced, and 20 of 20 with either server
stopped for 2 s during the fill. The change that cured it was not bisected.
