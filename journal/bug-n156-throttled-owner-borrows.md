# N156: under `max_bandwidth`, a fast owner borrows pages that it cannot fill (open)

Found by an independent tester (a model).

**Symptom.** A neighbor held the owner's empty pages, and another server was idle. With a limit of 1 MB/s, an unpaced fill lost
17,456 of 27,000 carts that fit the size. At 50 MB/s, or without the idle server, none was lost.

**Cause.** By reading: the owner asks for remote idle pages, and counts them as space although they are empty, so no recall is
urgent.

**Fix.** None. Hiding the offers while protected items need pages and the fill exceeds half of the limit still lost 14,384 and
15,664 carts, and was dropped.

**Test.** `test_throttled_owner.py` is expected to fail.
