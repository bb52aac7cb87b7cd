# L3: unread carts were sold to a short sale

Found by an independent tester (a model). A tenant full of unread carts lost 37 to 44% of them, and the fleet read 7% more than without trading.

**Cause.** A page of unread items was priced at one read for each item, and a buyer took it once it had forgone that many hits. No read
had been observed, and no database refills a cart.

**Fix.** The shadow queue marks each key whose last access is a write, which is a store that no get's miss preceded.
`find_protected_bytes` gives the distance of the oldest such key below `idle_age`. Within the tenant's size, the pages up to there are not for
sale. Fills are protected too until a reuse has been measured, and a tenant that has read under 1% of its aged writes has no protection. The
script now loses no cart, and reads 0.97 times as much as without trading.

This comes from an earlier, unreleased attempt. That found that protecting the whole size for any unread write cost the demo 12% of its gain,
and that a limit without a high-water mark made carts with a TTL sell and recall their pages every second. Its exception for tenants that
refill lost writes is left out, since it sells carts on an inference.

**Cost.** A donor that was loaded by sets is full for `idle_age`, even if nothing reads it. Two simulator tests had such donors, and now set
`idle_age`. In `QuietTenantKeepsItsUnreadItemsAgainstASale` the fleet gets 3% of the optimum's gain in reads, where it got over 90% by
evicting the quiet tenant.

**Tests.** `LentPagesTest.UnreadWritesAreNotSoldToASale`, and `TenantOfFillsYieldsOnceASaleHasPaidForItsItems` for the exception.
