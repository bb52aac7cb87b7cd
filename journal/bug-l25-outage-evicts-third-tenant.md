# L25: a short outage evicted a third tenant

Found by an independent tester (a model). An outage of 0.1 s at one lender cost a tenant on another server 39% of its items.

**Cause.** The pages at an unreachable lender count as noticed. The borrower bid for all of them with the price of its hottest pages, and its
long demand had already paid for any refill.

**Fix.** While a tenant has pages at a slow or unreachable lender, it buys only idle pages. Once the lease has ended, it bids as usual.

**Cost.** With no idle memory, a silent lender's pages are replaced after the lease's 8 s instead of after 0.5 s.

**Test.** `ItemRetentionTest.OutageOfALenderTakesNoItemsOfAThirdTenant`.
