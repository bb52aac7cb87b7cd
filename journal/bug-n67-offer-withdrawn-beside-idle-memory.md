# N67: a lender withdrew its offer although it could serve everybody

Found by an independent tester (a model).

**Symptom.** Twenty growing tenants evicted up to 841 carts while their only lender had over 550 idle pages, in a fleet of 6
servers. With 32 tenants they lost 8%, also in a fleet of 70.

**Cause.** More than 16 requesters within a second withdrew the offer, whatever the fleet's size and the idle pages. P50 limits
that rule to 64 or more servers.

**Fix.** The rule applies from 64 servers on, and only if the idle pages do not cover four more requests from each requester. The
second condition departs from P50's wording: otherwise a large fleet with one lender evicts live items beside idle memory, and
keeping items comes first.

**Test.** `HerdingTest.ALenderKeepsItsOfferInASmallFleetOrWithEnoughIdlePages`. The tester's fleets of 6 and 70 servers lost
nothing after the fix (one run each).

With both new conditions removed, the test fails.
