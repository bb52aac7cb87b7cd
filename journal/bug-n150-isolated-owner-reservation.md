# N150: an owner with a reservation evicted items while it was cut off

Found by an independent tester (a model).

**Symptom.** With any reservation, also one that was met, a cut-off owner lost up to 10,156 of 28,000 carts that fit its size. It
was a regression of N93's fix.

**Cause.** Under a reservation, an overdue request counted as pages on their way for a second. It stood in for the canceled
recall.

**Fix.** It counts only while the reservation is unmet, and such a tenant cancels no recall in favor of an offer.

**Test.** `PausedBorrowerTest.OwnerWithAReservationTakesItsPagesIfTheIdleServerIsPausedToo`, which evicts 14 pages without the
fix.
