# N151: an owner borrowed pages that `max_bandwidth` did not let it fill

Found by an independent tester (a model).

**Symptom.** Beside a paused borrower, an owner that filled at 25 MB/s under a limit of 5 MiB/s lost up to 5,164 of 28,000 carts
that fit its size. It was a regression of N93's fix.

**Cause.** The owner replaced its recall by remote pages, whatever its link could carry.

**Fix.** It does so only if its fill rate is at most half of `max_bandwidth`. A link that is slow without that setting may have
the same effect, which has not been tested.

**Test.** `PausedBorrowerTest.OwnerBorrowsNothingFasterThanItsMaxBandwidth`, which borrows 46 pages without the fix, and
`OwnerBorrowsWithinItsMaxBandwidth`.

A later test confirmed the slow link's case, as N158.
