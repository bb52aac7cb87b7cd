# L101: one silent lender made a tenant with overwrites evict at its write rate

Found by an independent tester (a model).

**Symptom.** A tenant of 64 MiB held 160 MiB of carts at six lenders, and overwrote 6 MiB a second. A pause of one lender for 4 s cost 5% to 14% of the carts,
and a crash up to 29%, beside 1.1 GiB of idle memory.

**Cause.** The planner counted the silent lender's free slots in the balance of both tiers, so that no item would be evicted for a reserve during a pause.
The same balance starts remote compaction. It stayed positive, the other lenders filled with garbage, and the writers timed out and evicted.
The market bought nothing, since it counts garbage as free. Replicas made it likely: they keep the silent lender's items readable, so overwrites free its slots.

**Fix.** The balance counts only usable slots. Those of a silent lender are the last test before an eviction, together with the slots of a shrinking index.

**Failed attempt.** With that test in `plan_reclamation`, before `plan_eviction`, the property test found a case in which the slots suppressed an expiry.

**Test.** `JobPlannerTest.UnavailableSlotsNeverRemoveAJobThatKeepsAllItems` and `FreeSlotsAtASilentLenderPostponeAnEvictionButNoCompaction`.
The tester's script lost nothing with the pause and with the crash, in two runs each.

**Cost.** During a pause, the tenant compacts segments that it could have left until the lender answered. The script's longest batch of sets took 10 ms.
