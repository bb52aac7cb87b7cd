# L9: SIGTERM ended a lender without a drain

Found by an independent tester (a model). Its borrower lost 62% of its items beside idle memory.

**Cause.** The server closed all sessions at once.

**Fix.** It first gives its borrowers `shutdown_timeout` of notice, and serves its clients meanwhile. That drain is not saved, and cannot be
undone. Two rules keep a stop quick. A server that is stopping ends its own leases as soon as a lender recalls them, so a whole fleet stops at
once. And it stops waiting after 2 s without a returned page, if no server offers idle pages.

**Cost.** A lender that stops alone takes 2 s if its borrowers have nowhere to go, and up to 8 s otherwise.

**Tests.** `ShutdownTest.*`, and `test_sigterm_moves_the_borrowers_items_and_leaves_no_drain_behind`.
