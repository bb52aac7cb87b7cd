# L103: a bulk load lost acknowledged items

Found by independent testers (models), in three cases.

| Case | Loss | Cause | Fix |
| --- | --- | --- | --- |
| The first lease takes over 50 ms | 60% | An overdue request no longer counted as coming, so the writers stopped waiting | It counts, within the 200 ms for which writers await pages |
| Values of 1 MB on 16 connections, under `max_bandwidth` | 30% | One write's waits for all of its slots were limited to 200 ms | That limit is deleted. A loader still waits at most 200 ms without a slot or a finished transfer. |
| A steady link of 100 Mbit/s to eight lenders | Up to 54% | Below | |

A trace of the planner showed four causes of the third case. The first eviction was the first case, or a timeout: the last free slots were at lenders whose transfers
the gate had stopped, although no get was running. The overflow then sustained itself. [L102](bug-l102-carts-evicted-on-an-idle-link.md) has the fixes of both. And the market returned
its surplus from the smallest leases, so 130 occupied slots had to move over the saturated link while 150 pages were empty ([L120](bug-l120-returns-concentrate-pages.md)).

**Failed attempts.**

- Without urgent transfers, 2 of 4 loads still lost items.
- Counting every overdue request made a loader wait twice when all lenders stopped: 200 ms for its uploads, and 200 ms for pages. It does not count once the uploads are slow.
- Shrinking the loaders' margin by the wait for any slot, instead of one write's wait, raised the longest write of 32 loaders from 690 to 850 ms.

**Cost.** One write of a loader can wait for the values of all other loaders: 690 ms for 32 of them in the test, where it was 230 ms. A tenant of unread writes waits up to 200 ms
instead of 50 for a lender that never answers, once. Meanwhile it buys from other lenders too, and returns the surplus a second later.

**Tests.** `ABulkLoadWaitsForALateFirstLease`, `ManyLoadersWaitInTurn*` and `ALoaderWaitsForEachSlotOfALargeValue`. The last three replace tests that required the deleted limit.
