# n31: a reservation counted a crashed lender's pages as held

Found by an independent tester (a model). For the 8 s of the lease, `reserve --wait` exited with 0 in a fleet without that memory.

**Cause.** It added the tenant's `remote_pages`, wherever they were.

**Fix.** A lease counts only if its lender answers, lists it too, and is not draining. It costs nothing.

**Test.** `FleetCapacityTest.ReservationDoesNotHoldThePagesOfACrashedOrDrainedLender`.
