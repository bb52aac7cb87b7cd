# N114: in a large fleet, a lone buyer ignored the only idle offer

Found by an independent tester (a model).

**Symptom.** With 200 or 400 servers and one offer of 134 idle MiB, a growing tenant lost up to 10,141 of 76,000 carts in 6 of 6
runs. SIGTERM of its lender lost all of its remote items, and `reserve` failed. With 60 servers nothing was lost. It is a sibling
of R11.

**Cause.** While idle pages were scarce, `thin_offers` hid most offers whether or not anybody else was buying. Only a buyer that
could take another tenant's live pages saw the hidden ones.

**Fix.** A buyer ignores idle offers only for 4 s after a refusal, which is its evidence of competitors, and never while it has
pages under notice.

**Cost**, simulated once each with `memtide-sim market --servers 200 --seconds 240 --shadow-keys 4096`: the most requests at a
lender in a second rose from 77 to 82. Refusals (3.6%) and the gain are the same.

**Test.** `HerdingTest.ALoneBuyerInALargeFleetEvictsNothingBesideTheOnlyIdleOffer`, which evicts 11 pages without the fix. The
tester's growth and SIGTERM cases with 200 servers then lost nothing in 3 runs each.
