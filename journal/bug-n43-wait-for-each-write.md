# N43: single sets wait 10 s on a full link (open under `max_bandwidth`)

Found by a tester (a model), in the first fix of H4: 64 clients with values of 100 KB, and `max_bandwidth = "10MiB/s"`. One value of 1 MB took 0.98 s at 1 MiB/s.

**Cause.** The wait was the tenant's, and restarted whenever any writer got a slot. A write could need many slots, or lose each to another.

**Fix.** A write keeps the sum of its waits, on a clock that advances only while a writer waits and the process runs. If the lender lags, the oldest waiting write decides when the cleaner evicts.

**Failed.** Evicting for any late write. It cut the longest set to 0.7 s, but lost half of the items of parallel writers at a healthy lender (n53), and was undone.

**Cost.** Writes that outrun a congested link for more than 200 ms evict local items, although leased slots are free.

**Tests.** `LaggingLenderTest.TheWaitsForTheSlotsOfOneValueAddUp`, `LaggingLenderTest.AWriteThatLosesEverySlotToOthersEndsTheWaitForTheNetwork`.

**What remains.** A link that `max_bandwidth` limits does not count as lagging, so the tester's case is as before: the longest set took 10.3 s.
Not tried: counting a wait for `max_bandwidth` as lag, and giving each free slot to the oldest waiting write.
`test_known_issues.py::test_sets_on_a_full_link_wait_within_the_bound` is expected to fail.
