# N112: `ms MA N` can loop for a lender's whole outage (open)

Found by an independent tester (a model).

**Symptom.** One of two lenders was paused for 3 s. About 25 of 9,000 `ms` commands with `MA` or `MP` and `N` waited until it
returned, and both workers were busy meanwhile. Plain `append` was not affected.

**Cause.** Not traced. A guess from reading: the lookup of a chain starts where the command's copy has got to, so the item
alternates between unavailable and found, and each change restarts the copy.

**Fix.** None was tried. Removing the unavailable item before the new one is written may do.

**Test.** `test_vivifying_append.py`, expected to fail.
