# N93: an owner's growth fenced a paused borrower's full pages

Found by an independent tester (a model).

**Symptom.** While a borrower with 40 empty leased pages was paused for 2 s, their owner stored 40 MiB. The borrower lost about
1,600 carts, although a third server was idle.

**Cause.** An owner's notice ended on time, and the lender fenced the newest pages, since only the borrower knows which are empty
(N71). The owner learned of the silence only then, when its own items were at risk.

**Fix.** An owner's notice asks for an acknowledgement, in an optional field. It is overdue after 100 ms without one, or 100 ms before
its end. If idle pages are for sale, the owner then cancels it. Until the borrower's next heartbeat the owner first takes idle pages and
those of other holders, and recalls the remainder as before. With many silent offers that was not enough; see N140.

With no idle memory elsewhere, the borrower still lost 1,092 carts beside its own empty pages. Each heartbeat now lists up to 1,024 of those
for each lease, and any recall fences them first. A grant discards the list, since a growing borrower's newest pages are its emptiest. The
list is up to 1 s old, so a page that was filled just before the pause can still be taken.

A buyer's notice asks for no acknowledgement. It would then count as answered, and fence a borrower that is merely slow.

**Cost.** One more heartbeat for each owner's notice, and the list in each. The owner's new items may be remote although they fit its size, and they stay
there until it grows again or a local page is idle. A borrower of an older release acknowledges late, so its owner borrows more often.

**Tests.** `paused_borrower_test.cpp`. All eight cases of `PauseDelayTest` failed without the fix. `EmptyPagesTest` and
`ListedEmptyPagesHoldNoItem` use the new interface; on real processes that case lost 1,092 carts in three runs before it, and none in two with it.
