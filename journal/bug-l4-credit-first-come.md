# L4: the first tenant on credit kept all idle memory

Found by an independent tester (a model). A write-only tenant took all idle pages, and carts that came later missed 79%.

**Cause.** All pages without evidence had one price, and a tie does not trade.

**Fix.** `compute_credit_prices` gives each such page a claim: the tenant's weighted size for each page that it borrows, in four steps to
an octave. The ordinary auction then divides the credit, and tenants within one step do not trade. A claim is sent as a rate below 2^-80
hits a second, which any measured gain exceeds. An earlier, unreleased attempt made it a price class of its own, which needed new fields in
bids, quotes and gossip.

**Cost.** Unread items beyond a tenant's size can now be evicted for another tenant's share, also a scan's. During a rolling upgrade, the credit of
older servers has a claim of 0.

**Test.** `ItemRetentionTest.LaterTenantGetsItsShareOfCreditAndNoPageMovesBack`.
