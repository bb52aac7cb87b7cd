# N115: `memtide report` advised removing the memory of borrowed carts

Found by an independent tester (a model).

**Symptom.** A tenant of 64 MiB held 154 MiB of unread carts. The report gave its need as 64 MiB and advised shrinking the lender,
which lost 23,860 of 40,000 carts. It is a sibling of B4.

**Cause.** Items without hits counted only up to the size, so that a scan on credit would not be advised to grow.

**Fix.** Beyond the size, protected writes count too, up to the most that the tenant held. Fills still do not. A first attempt
used `Valuation::protected_pages`, which is capped near the size and includes fills.

**Test.** `test_unread_items_in_borrowed_pages_are_needed`, which fails without the fix. The tester's script then lost no cart.
