# N138: a burst evicted an owner's items while its pages were returning

Found by an independent tester (a model).

**Symptom.** A tenant of 128 MiB with 57 MiB of carts had lent its other half to a neighbor on its server. A burst of 16 to 32 MB at 200 MB/s or more evicted 2% to 33% of the carts.
With a low floor, the first set of 30 MiB into the empty tenant got `NOT_STORED`.

**Cause.** The cleaner evicted as soon as its free slots ended. It did not know that pages were due, and a local holder must first clean its segments.

**Fix.** The policy tells a cache when it is below its size, has no cold items, and would get pages without notice once it is full. It does so before a fill starts, since a burst can take the free
pages between two reports. Such a cache reports pressure and defers eviction, in both tiers. A write waits for at most 200 ms. After 200 ms without a page nothing is deferred until one arrives, so a holder
that returns nothing delays the writers once.

Two designs were rejected untried. A count of arriving pages is zero between two recalls. A cache that waits whenever it is below its size would stall tenants that have sold cold pages.

**Cost.** A burst runs at the holder's pace: 145 to 190 MB/s instead of about 390 MB/s in the tester's script. Five tenants that evicted steadily beside a sale, four of them below their size, had no
batch of writes over 12 ms in 20 s.

**Tests.** `LentPageWaitTest` and `TenantAccountTest.OnlyAnOwnerOfProtectedItemsBelowItsSizeAwaitsPages` use the new interface. With the deferral removed, two of the three `LentPageWaitTest`s fail; the third
bounds the wait from above. With `should_await_lent_pages` always false, the account's test fails. `WiringTest.BurstOfAnOwnerWaitsForItsLentPages` covers the path between them: it keeps 995 of 3,000 items
without either part, without the market's call, or without the executor's. The tester's scripts lost items or had sets refused in 8 of 10 cases
without the fix, and in none with it.
