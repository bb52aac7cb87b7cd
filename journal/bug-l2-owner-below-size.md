# L2: an owner lost items that fit its size

Found by an independent tester (a model). A tenant lent its empty half, wrote data that fit its size, and lost 20 to 25% of it.

**Cause.** The owner had to outbid the borrower for its own pages, and a tenant that only writes has no hits to bid with. When it did win, it
took a few pages at once and then waited for the whole notice.

**Fix.** An owner recalls at any price for its protected items ([L3](bug-l3-unread-items-sold.md)). Each plan ends the notice of the pages
that it would otherwise evict for, including those under a drain's notice. Both scripts now lose nothing.

**Cost.** Where nothing is idle, the borrower's hits yield to writes that may never be read. A protected tenant keeps 2 more pages and 12
items of room.

**Test.** `LentPagesTest.OwnerKeepsWritesThatFitItsSizeAgainstASale`.
