# L29: a reload took live pages, without notice

Found by an independent tester (a model). Shrinking an empty tenant, or raising its floor, cost a borrower or a neighbor 60% of its items.

**Cause.** The tracker covered a reload's shortfall with an immediate recall of leases, and then took from tenants above their size. It
never asked who had empty pages. A change of the mode and a lower `max_remote` gave no notice either.

**Fix.** `Mechanism::reclaim_required_pages` is the one place that takes pages for a reload. It asks the policy for idle pages first. All
other holders get `lease_term` of notice. That needed a notice for local pages, which did not exist: `LocalPool::add_notice` hides them from
the policy, which then buys replacements and releases the pages once it has them. A reverted reload cancels its notices.

A sibling: a local transfer made its receiver vacate noticed remote pages before the new pages had arrived. The policy now returns them when
it holds the replacement.

**Rejected.** Choosing donors by the reports' free pages alone misses cold items and the empty pages in leases. Replacing noticed local
pages one for one, as remote ones are, would have left a tenant short of the overhead of its new remote tier.

**Cost.** Where nothing is idle, a reload completes after `lease_term` instead of at once, and the server lends nothing meanwhile.

**Tests.** `LentPagesTest.*` in tests/market/item_retention_test.cpp, and `ReloadTest.*`.
