# N4: a slow link stopped the expiry of local items

Found by a tester (a model). With `max_bandwidth = "256KiB/s"` and much remote garbage, no expired local item was removed for 13 s.

**Cause.** The inspection stopped at each remote segment whose read-back could not start yet.

**Fix.** It only notes that such garbage exists. Later steps start the reads.

**Test.** `ExpiryTest.LocalItemsExpireWhileRemoteGarbageWaitsForTheNetwork`.
