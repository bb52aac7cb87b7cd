# W4: `delete` of an expired remote item answered `DELETED`

Found by an independent tester (a model), by reading.

**Cause.** A delete's read was an optional one. It was shed on a full link, dropped at the gets' deadline, and not sent to a
suspect lender, and an unread entry counted as a live item.

**Fix.** The read is required, so the reply is right whenever the lender answers within the wait. A delete with `noreply` is as before.

**Cost.** A delete can wait 200 ms at the start of an outage.

**Test.** `LenderOutageTest.DeleteOfAnExpiredItemAsksASuspectLender`.
