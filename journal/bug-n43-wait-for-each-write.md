# N43: single sets waited 10 s on a full link

Found by a tester (a model), in the first fix of H4: 64 clients with values of 100 KB, and `max_bandwidth = "10MiB/s"`. One value of 1 MB took 0.98 s at 1 MiB/s.

**Cause.** The wait was the tenant's, and restarted whenever any writer got a slot. A write could need many slots, or lose each to another.

**Fix.** A write keeps the sum of its waits, on a clock that advances only while a writer waits and the process runs. The oldest waiting write decides when the cleaner evicts.

**Failed.** Adding the waits up only for a lagging lender. A link that `max_bandwidth` limits does not count as lagging.

**Cost.** Writes that outrun the link for more than 200 ms evict local items, although leased slots are free.

**Tests.** `LaggingLenderTest.TheWaitsForTheSlotsOfOneValueAddUp`, `LaggingLenderTest.AWriteThatLosesEverySlotToOthersEndsTheWaitForTheNetwork`.

**What remains.** With 64 writers on a full link, some sets still wait over 400 ms (the longest took 0.57 s and 0.71 s in two runs on a busy machine).
Without the limit none did. The cause of the rest was not investigated.
`test_known_issues.py::test_sets_on_a_full_link_wait_within_the_bound` showed it in four of six runs, and is expected to fail.
