# N158: on a slow link, an owner borrows pages that it cannot fill (open)

Found by an independent tester (a model).

**Symptom.** An owner filled at 25 MB/s from 30 connections, with a peer link of 40 Mbit/s. It lost up to 8,169 of 28,000 carts
that fit its size beside a paused borrower, and up to 4,361 without a pause. It is a regression of N93's fix.

**Cause.** By reading: the recall becomes overdue, and the owner replaces it by remote pages. N151's check knows only
`max_bandwidth`, and not the link.

**Fix.** None, for lack of time. N93's fix stays, since that bug needed only a pause, and this one needs a link several times
slower than the fill. An idea is to count no empty remote pages in `get_required_local_pages` while uploads lag, which may also
cure N156.

**Test.** `test_owner_on_a_slow_link_keeps_the_items_that_fit_its_size` is expected to fail. It slows the link with
`injected_latency`.
