# N71: a sale during a borrower's short pause fenced its full pages

Found by an independent tester (a model).

**Symptom.** A borrower with 45 empty leased pages was paused for 2 s while a tenant of a third server grew. It lost up to 677
carts.

**Cause.** The lender sold the lease's idle pages with a notice of 250 ms. The paused borrower returned none, so the lender fenced
the newest pages, which were full.

**Fix.** A notice for a buyer is canceled if the borrower has not acknowledged it, and the lease is not for sale until the next
heartbeat. An owner's notice still ends on time. Waiting for the borrower instead would have left the buyer waiting beside other
idle memory.

**Test.** `LeaseTest.NoticeForAnotherBorrowerTakesNoPageOfAPausedOne`

With no notice marked as a buyer's, the test fails.
