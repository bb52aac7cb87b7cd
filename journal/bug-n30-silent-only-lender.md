# n30: a pause of the only lender evicted during a bulk load

Found by an independent tester (a model): a pause of 400 ms evicted up to 1,921 of 50,000 items, with reserved pages free at that lender.

**What was a bug.** Once a read had made the lender suspect, which takes 50 ms, a writer evicted without any wait. It now waits during the first 200 ms of a suspicion, within its own 200 ms.
With a second lender, n26's fix moves the uploads there.

**What is specified.** Issue 34: "a write waits at most 200 ms for the network, and then evicts what a cache of its local size would". Local memory is full and no lender answers, so a write can only
wait, fail or evict. A longer wait or an error makes default clients fail over and read old values (W1), and a buffer would be outside the memory budget. Letting every further write wait 200 ms too would
lose less, but a pipeline of a few segments would then pass a client's timeout, and requests would queue for the whole outage.

A test shows that nothing beyond that is lost. During a long silence the tenant evicts within 1% of what one without leased pages does (4,037 against 4,014 items; those that wait for their upload have a tag).
All writes together wait 200 ms, and nothing is evicted once the lender answers. `docs/architecture.md` describes it.

**Cost.** The writers of a tenant whose local memory is full wait up to 200 ms at the start of a suspicion, also if the lender has crashed.

**Tests.** `LaggingLenderTest.AShortSilenceOfTheOnlyLenderEvictsNothing`, `LaggingLenderTest.ALongSilenceCostsOneWaitAndWhatALocalCacheWouldEvict`.
