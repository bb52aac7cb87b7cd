# N157: a cut-off owner with an unmet reservation evicted items that fit its size

Found by an independent tester (a model).

**Symptom.** A reservation of 200 MiB began just after a partition, with ten idle servers on offer. The owner of 128 MiB lost
11,900 of 28,000 carts. It was the rest of N150, and older than N93's fix.

**Cause.** Overdue requests count as pages on their way while a reservation is unmet, so the owner asked one silent server after
another and recalled nothing.

**Fix.** They still count for purchases, since not counting them would double a large one at a slow lender. They do not count for
the owner's own pages: it recalls what the lead of its protected items needs, and ends the notice when it is out of space.

**Cost.** The cut-off borrower loses the items in those pages, as it does without a reservation.

**Test.** `PausedBorrowerTest.OwnerWithAnUnmetReservation*`, which failed without the fix. The tester's script lost nothing at 25
and 50 MB/s.
