# L28: a lender's crash cost a pinned tenant its items

Found by an independent tester (a model). A tenant with `floor` equal to `size` and `max_remote = "0B"` lost 44% of its items.

**Cause.** It had grown into a neighbor's pages. The neighbor borrowed instead, and took them back when its lender crashed.

**Fix.** In mode `fleet` the mechanism gives such a tenant no local page beyond its size, whatever the policy asks.

**Cost.** It evicts at its size, as memcached does, while a neighbor has empty pages. A floor just below the size lets it borrow them again.

**Test.** `LentPagesTest.PinnedTenantHoldsNoPageBeyondItsSize`.
