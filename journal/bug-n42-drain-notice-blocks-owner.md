# n42: a drain's notice kept pages from their owner

Found by an independent tester (a model). During `drain --notice 1h`, a raised floor stayed lent, and a surging owner got no page back.

**Cause.** Since [L30](bug-l30-drain-ignores-notice.md) a borrower uses all of a notice, and a page could not get a second one.

**Fix.** A shorter notice replaces a drain's or a reload's. A reload counts only the notices that end in time, and an owner that finds no seller recalls
the drained pages. Their holder then has less time than the drain gave it.

**Tests.** `LeaseTest.RaisedFloorDoesNotWaitForTheNoticeOfADrain` and `ItemRetentionTest.OwnerDoesNotWaitForTheNoticeOfADrain`.
