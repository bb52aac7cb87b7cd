# n159: `MemtideRemoteItemsLost` missed a recall with notice

A lead of an independent tester (a model). A reload of the lender cost its borrower 33,852 of 50,000 items, and the alert's counters stayed at 0.

**Cause.** A borrower that finds no replacement vacates the pages itself, and so counts the items as `evicted`. The alert used only `recalled` and
`lender_lost`. A SIGTERM with too little idle memory was not affected in two runs: the lender gave up first, so its items were `lender_lost`.

**Fix.** The counter `memtide_tenant_unreplaced_bytes_total` has the memory that a tenant vacated without a replacement. The alert counts evictions too
if that exceeds 10% of the tenant's live bytes. The server's `unreplaced_pages` alone would not do: one page would raise the alert for each full neighbor.

**Cost.** One series for each tenant.

**Tests.** The second case of `tests/admin/alerts_test.yml`, which failed with the old rules, and the tenants' counters in the drain test of `tests/cluster/lease_test.cpp`.
