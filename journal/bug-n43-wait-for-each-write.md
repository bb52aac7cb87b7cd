# N43: single sets waited 10 s on a full link

Found by a tester (a model), in the first fix of H4: 64 clients with values of 100 KB, and `max_bandwidth = "10MiB/s"`. One value of 1 MB took 0.98 s at 1 MiB/s.

**Causes.**

1. The wait was the tenant's, and restarted whenever any writer got a slot.
2. All waiters were woken for each slot, and the same connections lost every time.
3. A wait for `max_bandwidth` did not count as lag, so no bound applied.
4. A session discards an upload that has written no byte, and with it the sum of its waits. With only 1 to 3 fixed, the longest set still took 6.8 s.

**Fix.** A write keeps the sum of its waits in its connection's state, on a clock that advances only while a writer waits and the process runs. A write opens no segment while one that has waited
20 ms longer needs a slot (`WriterPriority`). If the lender lags or `max_bandwidth` throttles it (n106, n107), a write that has waited 200 ms makes the cleaner evict.

**Result.** The tester's two scripts have longest sets of 0.24 s and 0.23 s. With a healthy lender, 200 writers of 500 KiB lost nothing in 10 runs, five of them on two CPUs beside three busy loops.
Their longest set fell from 0.26-1.23 s to 0.15-0.39 s, and from 2.3-6.8 s to 1.1-2.4 s on those CPUs. The load took 0.7-1.5 s before and 0.9-1.7 s after, on a shared machine.

**Failed.** Evicting for any late write. It cut the longest set to 0.7 s, but lost half of the items of parallel writers at a healthy lender (n53), and was undone.

**Not chosen.** One slot for each writer in turn: all large values would then be half written at once. A list of tickets: a closed connection would have to cancel its own.

**Cost.** Writes that outrun the link for more than 200 ms evict local items, although leased slots are free. In the tester's case 1,398 of 3,738 values remain; before, all 1,767 for which there was time did.
A write whose connection closes while it has priority delays younger ones by 10 ms. Without lag, a write still waits for all older ones, however long their CPU time is.

**Tests.** `LaggingLenderTest.NoWriteLosesEverySlotToOthers`, `ManyWritersWaitForASlowLinkOnlyUntilTheBound`, `ManyWritersWaitForMaxBandwidthOnlyUntilTheBound`, `AnUploadThatHasNotBegunKeepsItsPriority`, `TheWaitsForTheSlotsOfOneValueAddUp`,
`AnAbandonedWriteBlocksNoOther`, and `PageIoTest.AWaitForMaxBandwidthMarksTheLenderAsThrottled`. On real processes: `test_sets_on_a_full_link_wait_within_the_bound`.
