# R11: in a large fleet, a buyer took live pages while idle ones were on offer

Found by an independent tester (a model), in the documentation. In a simulated fleet of 100 servers, a neighbour then lost 7.6 pages of items
beside 48 idle pages.

**Cause.** Against herding, a server ignores most of the older offers while idle pages are scarce. The buyer then saw only live pages.

**Fix.** `thin_candidates` keeps the ignored idle offers if the buyer could otherwise buy live pages, on its own server or from a visible lender.
A buyer that would take nobody's items still ignores them. Keeping one for every buyer had raised the peak of requests at a lender fourfold
(scale-free-market.md). Forbidding live pages while any offer is ignored would starve buyers, since a large fleet always has one.

**Cost**, simulated once each with `memtide-sim market --servers 200 --seconds 240 --shadow-keys 4096`, and with n26's overdue requests. The most
requests at a lender in a second rose from 44 to 73, and refusals from 1.5% to 3.9%. The gain is the same. Moves for each page of net change fell
from 1.33 to 1.04. Larger fleets were not run.

**Tests.** `HerdingTest.ABuyerInALargeFleetTakesScarceIdlePagesBeforeLiveOnes` and `AnIgnoredIdleOfferReturnsOnlyInPlaceOfLivePages`.
