# n24: a tenant with 32 lenders could not replace a drained one

Found by an independent tester (a model): the drained lease's items were lost beside a server with 240 MiB idle.

**Cause.** A lender counted against the limit of 32 until its lease had ended, so no new lender was a candidate during the notice.

**Fix.** A lender whose pages are all to be replaced does not count. That covers slow and unreachable lenders too.

**Cost.** A tenant has more than 32 lenders while its items move. A recall of part of a lease still adds no 33rd lender.

**Test.** `LenderSelectorTest.ReplacesADrainingLenderAtTheLimit`.
