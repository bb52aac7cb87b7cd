# N89: a reload gave away the memory of borrowed metadata

Found by an independent tester (a model); a gap in N68's fix. Under a mock `memory.max` of 160 MiB, a server whose tenant had borrowed accepted a new
tenant of 112 MiB, and reached 168 MiB.

**Cause.** `fit_to_memory` did not know the metadata in use. The reload lowered the budget, but the tables never shrink.

**Fix.** A reload counts the used part of the budget as overhead, so it lowers the buffers or is rejected. An overdraft of the budget is not counted, since it
could make the reload of an unchanged file fail. The new budget is therefore at least the counted amount, and the next reload counts it too.

**Cost.** The metadata counts at its peak until its tenant is gone or the server restarts, so a reload that removes a borrower still counts it.
Metadata that is added between the check and the change is not counted.

**Tests.** `AReloadCountsTheMetadataInUse` and `AFullMetadataBudgetDoesNotAffectTheReloadOfAnUnchangedFile`. `test_reload_metadata.py` fails if the server
does not pass the amount. The tester's scenario on real processes now ends with a rejected reload.
