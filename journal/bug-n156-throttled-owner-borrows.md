# N156: under `max_bandwidth`, a fast owner evicted beside remote pages that it could not fill

Found by an independent tester (a model).

**Symptom.** A neighbor held the owner's empty pages, and another server was idle. With a limit of 1 MB/s, an unpaced fill lost
17,456 of 27,000 carts that fit the size. At 50 MB/s, or without the idle server, none was lost.

**Cause.** The part of the lead beyond its size took remote idle pages. The owner counted them as space, so no recall was urgent.

**Fix.** That of N158. Before it, hiding the offers while protected items need pages and the fill exceeds half of the limit still lost
14,384 and 15,664 carts, and was dropped.

**Tests.** Those of N158, and `test_throttled_owner_keeps_the_items_that_fit_its_size`, which kept 36% and 50% of the carts without the fix.
The tester's script lost none at limits of 1 and 5 MB/s.
