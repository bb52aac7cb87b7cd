# L104: borrowers evicted beside the idle memory of a lender that had been slow

Found by an independent tester (a model). After two pauses of 1.5 s, a borrower avoided a healthy lender for 30 s, and evicted 69% of its carts when its other lender drained.
After four short partitions most lenders suspended lending, and ten borrowers evicted 18%.

**Cause.** Two preferences were prohibitions. A borrower's penalty was imposed only if another lender had idle pages, but it outlasted those pages.
And a lender that a quarter of its borrowers reported granted nothing, whether or not they had an alternative.

**Fix.** The suspension and its heartbeat field are deleted. Each plan of the market starts by ending all penalties if a tenant has a demand that the other lenders' idle pages do not cover.
A move off a slow lender continues while it finds any page.

**Options that lost, on paper.**

- Ranking a penalized lender last among the candidates. The pages that it grants would count as leaving, and so replace each other for ever. A lease that is being left is no candidate either.
- Ending the penalty in the mechanism, when no offer has idle pages. It cannot tell that an offer is useless to the tenant: its lender recalls that tenant's pages, has just refused it, or would be its 33rd.

**Cost.** Each borrower now finds out for itself that a lender is slow, which takes two outages. After a penalty has ended early, the next report renews it.

**Tests.** `PenalizedLenderTest.*` and `SlowLenderTest.LenderThatAllOfItsBorrowersFindSlowStillLends`, which replaces the test of the suspension.
`EvictingBorrowersKeepThePagesThatTheyCannotReplace`, the expected failure for the 11% of memory that stayed unused on 500 machines, now passes. That run was not repeated.
