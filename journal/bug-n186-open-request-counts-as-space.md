# N186: an owner evicted while its request for another lender's occupied pages was open

Found by an independent tester (a model).

**Symptom.** An owner of 128 MiB stored 31,000 carts at 100 MB/s. Its borrower also held the spare pages of a third server, and paused during
the fill. In about half of the runs a write waited 200 ms, and the owner lost thousands of carts that fit its size.

**Cause.** The owner requested the lead beyond its size from the third server, which first had to recall those pages from the paused borrower.
That server answered, so the request never became overdue. Its pages counted as space, so the owner ended no notice for its own pages.

**Fix.** Requested pages do not count as space once the reports have shown a waiting writer and no further page for 50 ms. Without that delay,
a short wait for idle pages could cost a paused borrower its items.

**Cost.** The holder loses the items of those pages sooner, also where the request would have been granted before the owner evicted.

**Test.** `TenantAccountTest.OwnerEndsANoticeIfItsWriterWaitsLongForRequestedPages`, which failed without the fix. The tester's script lost
nothing in 8 runs, with no wait over 60 ms. Without the fix it lost carts in 2 of 4.
