# R11: in a large fleet, a buyer took live pages while idle ones were on offer

Found by an independent tester (a model), in the documentation. In a simulated fleet of 100 servers, a neighbour then lost 7.6 pages of items
beside 48 idle pages.

**Cause.** Against herding, a server ignores most of the older offers while idle pages are scarce. The buyer then saw only live pages.

**Fix.** `thin_candidates` keeps the ignored idle offers if the buyer could otherwise buy live pages, on its own server or from a visible lender.
A buyer that would take nobody's items still ignores them. Keeping one for every buyer had raised the peak of requests at a lender fourfold
(scale-free-market.md). Forbidding live pages while any offer is ignored would starve buyers, since a large fleet always has one.

**Tests.** `HerdingTest.ABuyerInALargeFleetTakesScarceIdlePagesBeforeLiveOnes` and `AnIgnoredIdleOfferReturnsOnlyInPlaceOfLivePages`.
