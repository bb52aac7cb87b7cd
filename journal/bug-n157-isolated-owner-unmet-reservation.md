# N157: a cut-off owner with an unmet reservation evicts items that fit its size (open)

Found by an independent tester (a model).

**Symptom.** A reservation of 200 MiB began just after a partition, with ten idle servers on offer. The owner of 128 MiB lost
11,900 of 28,000 carts. It is the rest of N150, and older than N93's fix.

**Cause.** By reading: overdue requests count as pages on their way while a reservation is unmet, so the owner asks one silent
server after another and recalls nothing.

**Fix.** None, for lack of time. Not counting those requests would double a large purchase at a slow lender. They should count for
the reservation, and not for protected items.

**Test.** `PausedBorrowerTest.OwnerWithAnUnmetReservation*` is expected to fail.
