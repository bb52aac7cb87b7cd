# N140: an owner that was cut off evicted items that fit its size

Found by an independent tester (a model).

**Symptom.** An owner grew while its server's peer traffic was dropped, and ten other servers' offers showed idle pages. It lost
up to 4,937 of 28,000 carts. It was a regression of N93's fix.

**Cause.** The owner canceled its recall in favor of the offers. Each request became overdue, and it then asked the next silent
server, so it never recalled its pages.

**Fix.** While a request is overdue, offers do not count as an alternative to the recall.

**Cost.** If the borrower and the first idle server asked are both silent, the owner may take the borrower's pages although
another server is idle.

**Test.** `PausedBorrowerTest.OwnerTakesItsPagesIfManyIdleServersArePausedToo`, which evicts 18 pages without the fix. The
tester's script then lost nothing in 4 runs, at 10 to 50 MB/s.
