# L32: a drain evicted a tenant at its max_remote

Found by an independent tester (a model). The tenant lost 4 to 11% of its items beside idle memory.

**Cause.** Pages under notice counted against the limit, so the tenant had to vacate some before it could borrow their replacement.

**Fix.** `Holding::get_limited_page_count` leaves them out. Each granted page starts the release of a noticed one, so the pages that the
tenant keeps never exceed the limit.

**Cost.** While its items move, a tenant holds up to twice `max_remote`. In the two scripts, tenants that were completely full lost 0 and
32 of about 40,000 items.

**Test.** `LeaseTest.TenantAtMaxRemoteReplacesPagesUnderNoticeAndNoMore`.
