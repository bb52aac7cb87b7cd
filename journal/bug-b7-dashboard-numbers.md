# B7: the dashboard showed wrong numbers

**Found by** an independent tester (a model). At 390 px, 3.59K read as "3.59", and after tabbing through the headings 73.3% read as
"3.3%". "Misses avoided" rose while a paused lender tripled the misses.

**Causes.** A table scrolls sideways under its sticky first column, and both edges cut cells at any pixel. The avoided misses came
only from the miss ratio curve, which counts every get of a remote item as a hit.

**Fix.** After each render, scroll and resize, a number that is not wholly visible is painted as a bar. Scroll snapping would align
only one of the two edges. The estimate now subtracts the misses with the causes `unavailable`, `recalled`, `lender_lost` and
`corrupted`, down to 0: a cache without trading would have evicted those items, so they are no added misses either. `status`, the
metrics and `report` share that estimate.

**Tests.** `test_a_phone_shows_no_part_of_a_number` in tests/admin/test_dashboard.py runs in Chromium.
`HistoryTest.GetsThatALenderFailsAreNotAvoidedMisses`.

**Measured** on real processes, one run each: with its lender paused, a tenant had about 3,100 misses/s. 898d004 went from 2,863 to
3,039 misses avoided a second, and the fix from 2,795 to 0.
