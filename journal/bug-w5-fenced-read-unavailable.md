# W5: a recall or a lender's exit gave "temporarily unavailable"

Found by an independent tester (a model), with no suspect lender.

**Cause.** The reader never set `PageRead::was_fenced`, so a refused read looked like a lost one and was repeated until the
error. A refused connection ended the wait, but left the items unavailable until the lease ended.

**Fix.** The reader sets the flag. A probe whose connection is refused, or that meets another incarnation, marks the lender as
crashed, and its items are absent at once. A reset alone confirms nothing, and neither does a refusal by one of a name's addresses.

**Tests.** `PageIoTest.RevokedPageFailsWithoutSuspicion`, `ResetMakesOnlyThatLenderSuspect*`,
`LenderOutageTest.ItemsOfACrashedLenderAreAbsent`, `test_keys_of_a_crashed_lender_are_free_before_its_lease_ends`.
