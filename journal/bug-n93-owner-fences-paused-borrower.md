# N93: an owner's growth fences a paused borrower's full pages (open)

Found by an independent tester (a model).

**Symptom.** While a borrower with 40 empty leased pages was paused for 2 s, their owner stored 40 MiB. The borrower lost about
1,600 carts, although a third server was idle.

**Cause.** An owner's notice ends on time, and the lender fences the newest pages, since only the borrower knows which are empty
(N71).

**Fix.** None yet. The owner could borrow idle pages while the borrower is silent, but it learns of the silence only at the end of
the notice, when its own items are at risk.

**Test.** `ItemRetentionTest.OwnerBorrowsIdlePagesWhileTheHolderIsPaused`, expected to fail.
