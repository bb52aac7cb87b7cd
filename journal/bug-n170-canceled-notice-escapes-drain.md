# N170: an owner's canceled notice took pages out of a drain, which then fenced them

Found by an independent tester (a model). A regression of the fix for N93.

**Symptom.** A lender was drained or stopped while its borrower paused for 0.4 to 4 s and its own tenant had a burst of writes. The
drain waited for its whole notice, and the borrower lost 2,304 to 4,864 of 100,000 carts, although another server was idle.

**Cause.** An owner's notice takes pages from a drain's longer one. When it was canceled for a silent borrower, nothing gave them back,
so the borrower never heard of them. A buyer's unanswered notice that was older than the drain had the same effect.

**Fix.** After each step of a drain or a stop, `Lending::restore_drain_notices` puts the pages that have no notice under one that ends
with the drain. It never shortens another notice.

**Cost.** One pass over the leases for each step, only during a drain.

**Tests.** `DrainCoversThePagesOfACanceledNotice` and `StopCoversThePagesOfACanceledNotice` in `tests/market/paused_borrower_test.cpp`.
Both failed without the fix.
