# L105: a rack's loss cost a tenant with a reservation its replicated items

Found by an independent tester (a model). With a survival share of 1, the loss of one rack cost 11% to 15% of the carts of a tenant that had reserved more than it used.

**Cause.** Promotion was a way to cover demand. The tenant had spare pages, so it wrote the unreachable ones off as not needed, and nothing was promoted.
Its reservation then bought empty pages, for which the hosts revoked the only copies.

**Fix.** `promote_only_copies` buys every replica whose first copy is lost or unreachable, for all of the server's tenants before any other trade.
It also does so at a host that is penalized as slow or congested, which was refused before.

**A wrong guess.** A test counted twice the expected promotions, and I suspected repeated requests. The simulator's cache had given the emptied pages new replicas, which the real one does not.

**Cost.** A lender that is silent for 0.5 s loses its replicated pages to their hosts even if the tenant has spare ones, and those pages are then replicated again.
An independent tester (a model) measured that with a reservation: a pause of 1 s lowered the survival share to 0.70 to 0.88 for about 2 s, and another lender's crash in that time lost 2% to 4% of the items
in three of four runs, against none of four before. Keeping the former first copy as the new replica would close that gap, and was not tried.

**Tests.** `TheReplicasOfAnUnreachableRackArePromotedAlthoughTheTenantHasSparePages` and `*AtACongestedHost`.

`memtide-sim market --servers 1000 --seconds 300` gives the same reads, requests and refusals before and after. It has no failing lender, so herding after a rack's loss is not measured.
