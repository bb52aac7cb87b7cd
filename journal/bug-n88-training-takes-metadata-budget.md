# N88: the first 64 MiB of spare memory gave no metadata budget

Found by an independent tester (a model); a regression of N68's fix (4936e2c). Under a limit 32 MiB above its need, a tenant of 8 MiB with a `max_buffered`
of 4 MiB borrowed only 36 MiB, and lost 15,446 of 20,000 values of 4 KB beside an idle lender.

**Cause.** The budget left 64 MiB for the training of a dictionary. A training takes at most 3/4 of `max_buffered`, and none runs with compression off.

**Fix.** The budget counts that amount, from the function that also limits the training. The tenant now borrows 102 MiB and loses nothing, with values of
1 KB or 4 KB. The address space reserved for a larger pool is unchanged.

**Rejected.** Splitting the spare memory between the two would shrink the dictionaries' samples, also on servers that never borrow.

**Remaining cost.** With compression and the default `max_buffered`, the first 48 MiB still go to the training. Such a tenant's own allowance is over 16 MiB.

**Tests.** `ATrainingTakesOnlyWhatItCanUseFromTheMetadataBudget`. `BorrowedMetadataGetsHalfOfTheSpareMemoryAlsoAfterAReload` expects the same budget
from a limit that is 16 MiB lower.
