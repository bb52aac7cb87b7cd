# H105: under `max_client_bandwidth`, a get of a borrowed item took seconds

Found by an independent tester (a model): 0.5 to 14 s, against 15 ms for a local item.

**Cause.** While memory is scarce, a turn first waits for the rate. That wait dropped the fetched item, and the granted turn only fetched it again.

**Fix.** A connection that waits for the rate, and has no unsent reply, keeps its items and their reservation. The script's median is 28 ms, against 14 ms for a local item.

**Cost.** Those items hold a part of the worker's remote window for one pass of the pacer's queue.

**Test.** `test_paced_get_reads_its_borrowed_item_once`. Without the fix, it read each item about 30 times.
