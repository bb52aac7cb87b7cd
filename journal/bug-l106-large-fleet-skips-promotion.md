# L106: from 64 servers on, a rack's loss cost replicated items

Found by an independent tester (a model), with default settings and over half of the memory idle.

**Cause.** In a large fleet, a borrower under notice does not promote replicas at a nearly full host, which would soon recall them, and moves the pages instead.
That rule also applied to an unreachable lender, whose pages cannot be moved. The replicas stayed revocable, and the empty replacements displaced them.

**Fix.** The rule applies only while the first copy can be read. [L105](bug-l105-promotion-follows-demand.md) has the rest, and the cost.

**Test.** `TheReplicasOfAnUnreachableRackArePromotedAtFullHostsOfALargeFleet`.
