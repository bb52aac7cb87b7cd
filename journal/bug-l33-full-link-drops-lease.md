# L33: a full link cost a lease

Found by an independent tester (a model). A link that the server's own clients filled for 14 s dropped all remote items, or a small lease without a replacement.

**Cause.** Behind a full link no probe returns within `read_timeout`, so the lender counted as unreachable, and the tracker ended such a lease after
8 s although its heartbeats were answered. A slow lender's lease was vacated without a replacement if it was under an eighth of the tenant.

**Fix.** An unreachable lender that answers heartbeats keeps its lease, and a slow lender's pages are vacated only as they are replaced. A sibling: heartbeats to a
slow or unreachable lender priced all of the lease as empty, so the lender could sell it as idle. They now leave the last bid in force.

**Failed attempts.** The first fix caused [n46](bug-n46-suspect-lender-never-expires.md), since waiting replies and expired keys relied on the lease's end.
The second ended the lease after 30 s, so longer congestion still lost all items. Both waits now have bounds of their own.

**Cost.** A lender that answers heartbeats and never a read keeps its items unavailable until it recovers or recalls the pages, unless it
[accepts no connection](bug-n97-add-refused-without-end.md).

**Tests.** `SlowLenderTest.LinkThatIsFullForAMinuteCostsNoPage`, `SlowLenderTest.UnreachableLenderKeepsItsPagesAndTheirBidWhileHeartbeatsAreAnswered` and `SmallLeaseStaysUntilItIsReplaced*`.
