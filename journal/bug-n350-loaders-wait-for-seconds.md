# N350: each write of many loaders waits for seconds (open)

Found by an independent tester (a model), as a cost of the fix of [L103](bug-l103-bulk-loads-lose-items.md). 0.4.0 evicted, and answered within 0.27 s.

The question was whether the queue adds anything to the link's time. Measured on real processes, with 64 connections that each pause 0.5 s between writes:

| Load | Time of 64 values on the link | Longest write | Longest delete | Writes of each connection |
| --- | --- | --- | --- | --- |
| 1 MB at `max_bandwidth` of 5 MiB/s | 12.2 s | 11.9 s | 11.8 s | 2 or 3 |
| 200 kB at 20 Mbit/s | 5.1 s, without headers | 5.5 s | 5.4 s | 4 or 5 |

The waits rise in the order of completion, and then stay level. So the order is fair, no connection starves, and a delete waits for one write.
A shorter wait needs an eviction, and a lost item ranks above a wait, so the queue is unchanged. A delete could end the waiting write instead of following it; that was not tried.

The first run also lost items: [N351](bug-n351-first-large-values-evict.md).

**Test.** `NoWriteOfManyLoadersWaitsOverASecond` is expected to fail. It also requires that nothing is evicted, and that the wait stays near the link's time.
