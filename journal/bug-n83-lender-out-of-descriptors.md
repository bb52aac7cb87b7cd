# n83: a lender granted loans beyond its descriptors

Found by an independent tester (a model). With `ulimit -n` 256 and 40 borrowers of 8 workers, half of the gets missed, borrowed items stayed unreadable, and in
one run the lender's own tenant and `/healthz` stopped answering.

**Cause.** Nothing limited the connections of borrowers, and a grant did not consider them.

**Fix.** A request states the borrower's workers, and 8 are assumed for an older release. The lender refuses a new borrower whose connections would take all
borrowers beyond a third of its limit, logs why, and shows that borrower no supply. The first borrower is always admitted.

**Cost.** A lender with a low limit serves fewer borrowers: 31 of 8 workers at 1,024. Gossip still offers its idle pages to the others. Clients can still take
all but the reserve, which is at most a quarter, so a flood of them can leave borrowers short.

**Test.** `LeaseTest.LenderRefusesBorrowersBeyondItsDescriptors`.
