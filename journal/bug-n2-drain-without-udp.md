# n2: with UDP blocked, a drain lost a third of the items

Found by an independent tester (a model). A second lender with a live session and idle memory refused the borrower.

**Cause.** A lender refused any borrower that gossip called dead. That guards against the delayed first request of a dead server.

**Fix.** The guard applies only while the borrower holds no pages there. A dead borrower's delayed request can now add pages to a lease that expires anyway.

**Test.** `LeaseTest.BorrowerWithALeaseGrowsWhileGossipIsLost`.
