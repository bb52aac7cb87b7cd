# L105: a rack's loss cost a tenant with a reservation its replicated items

Found by an independent tester (a model). With a survival share of 1, the loss of one rack cost 11% to 15% of the carts of a tenant that had reserved more than it used.

**Cause.** Promotion was a way to cover demand. The tenant had spare pages, so it wrote the unreachable ones off as not needed, and nothing was promoted.
Its reservation then bought empty pages, for which the hosts revoked the only copies.

**Fix.** `promote_only_copies` buys every replica whose first copy is lost or unreachable, for all of the server's tenants before any other trade.
It also does so at a host that is penalized as slow or congested, which was refused before.

**A wrong guess.** A test counted twice the expected promotions, and I suspected repeated requests. The simulator's cache had given the emptied pages new replicas, which the real one does not.

**Cost.** A lender that is silent for 0.5 s loses its replicated pages to their hosts even if the tenant has spare ones, and those pages are then replicated again.

**Tests.** `TheReplicasOfAnUnreachableRackArePromotedAlthoughTheTenantHasSparePages` and `*AtACongestedHost`.

`memtide-sim market --servers 1000 --seconds 300` gives the same reads, requests and refusals before and after. It has no failing lender, so herding after a rack's loss is not measured.
