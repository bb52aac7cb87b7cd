# N123: simultaneous reservations overdrew the metadata budget

Noted as a limit of N68's fix, and reproduced by a developer (a model).

**Symptom.** Eight tenants of a server under a memory limit had reservations when a lender ended its drain. They borrowed 11,096 pages,
where the budget allows about 6,600. The overdraft grows with the number of tenants, so it could exceed the limit itself.

**Cause.** Each tenant requested half of the budget that was left at its last report, and nothing checked a grant.

**Fix.** A cache takes only as much of a grant as its present limit allows, and the rest returns at once. Pages that replace those
under notice are exempt, so that a drain loses no item of a tenant at its limit.

In that test the server also logged `max_buffered_lowered` without any change, because only the memory for training was lower. It no longer does.

**Test.** `test_simultaneous_reservations_share_the_metadata_budget`, whose bound the former code exceeds.
