# N133: `drain` counted idle pages beyond the limit of 32 lenders (partly open)

Found by an independent tester (a model).

**Symptom.** The idle pages were on 50 servers, 6 MiB each. A drain of 240 MiB started without `--force`, and the borrower lost up
to 9,144 of 77,000 carts.

**Cause.** `forecast_drain` added up the idle pages of all servers.

**First fix.** Each borrower must also find its pages on its own server, at its other lenders, and at as many of the largest offers as
it has lenders left. The tester's drain was then refused in two of two runs, and its control lost nothing.

**What remained.** That was the best case. Gossip shows a borrower a random 24 of the idle offers. With 120 tiny offers and one of 284 MiB,
one of three drains used all its lenders on tiny ones, and lost 52,056 of 77,000 carts.

**Second fix.** The forecast counts what a random choice of offers reaches in 95% of 200 seeded draws. That drain is now refused (two of two runs).
Nothing changes while the borrower can use every server that has idle pages.

**Cost.** Such a fleet needs `--force` also for a drain that would have found the large offer.

**Rejected without building them.**

- Preferring large offers: the borrower already asks nearly all that it sees. The large one is not among them.
- Keeping the last lenders for large offers: if none comes, a stop loses the items that the small ones would have held.
- More lenders during a notice: the limit is a promise, and bounds heartbeats and descriptors.

**Open.** In such a fleet, SIGTERM, a reload, a forced drain and the rare unlucky drain still lose items beside a large idle offer.

**Tests.** `FleetCapacityTest.DrainCountsOnlyAsManyLendersAsABorrowerMayHave` and `DrainDoesNotExpectABorrowerToFindTheLargestOffers`, each of which
fails without its fix. The test of N91 got a further idle server, so that no borrower falls short alone; its assertion is the same.
`LenderSelectorTest.SmallOffersLeaveALenderForALargeOneThatGossipShowsLater` is expected to fail.
