# N158: on a slow link, an owner evicted beside remote pages that it could not fill

Found by an independent tester (a model).

**Symptom.** An owner filled at 25 MB/s from 30 connections, with a peer link of 40 Mbit/s. It lost up to 8,169 of 28,000 carts
that fit its size beside a paused borrower, and up to 4,361 without a pause. It was a regression of N93's fix.

**Cause.** The recall became overdue, and the owner replaced it by remote pages. The market counted those as space, while the cache
evicted for each write that had waited 200 ms for an upload.

**Fix.** The cache reports slow uploads for a second after a write has waited 150 ms for them. Meanwhile an owner whose protected
items exceed its local pages counts only the remote pages that hold items. It recalls its lead, ends the notice for what it needs now,
and replaces no recall by remote pages.

A first version reported after 50 ms, for 4 s. On links of 250 and 400 Mbit/s, which only slow the writers, the paused borrower then
lost 6,656 and 13,120 items that it had kept before.

**Cost.** The holder loses the items that the owner would have lost, and more, since the link is unused for that second. It also does
so where writes would have waited between 150 and 200 ms without an eviction. The pages must arrive within the last 50 ms of the wait, or
the owner evicts until they do.

**Tests.** `SlowUploadTest` and `PausedBorrowerTest.OwnerTakesItsPagesIfItsUploadsAreTooSlow` use the new interface. The
second fails if the market ignores the report.
`test_owner_on_a_slow_link_keeps_the_items_that_fit_its_size` kept 61% and 66% of the carts without the fix. The tester's script lost none
on links of 8 to 400 Mbit/s. At 150 and 400 Mbit/s the borrower lost items in as many runs as before, 2 of 7.
Both process tests require every cart. They report a loss of up to 15% as an expected failure if the servers' threads have waited 50 ms for a CPU.
