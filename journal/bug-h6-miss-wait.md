# H6: four faults of `miss_wait`

Found by an independent tester (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| A get waited for a stored key, whose next miss then caused no waits | The store came between the lookup and the record of the miss | The get looks again after the record, and stores take the table's mutex |
| 40,000 other misses released the waiters | The table forgot its oldest key | It skips keys with waiters |
| A long pipeline waited once for each read | The deadline was reset with each empty input | It is reset only when the socket is empty too |
| A pooled client waited for itself after taking a lock | The server knows connections, not clients | After the filler adds a key that nobody has missed, one more get misses at once |

The last one is a heuristic, and costs at most one more database read for each fill. If another client's get comes first, the filler's second get
still waits until the deadline. The second lookup and the mutex cost only tenants with `miss_wait`.

Tests: `MissWaitTest.FullTableForgetsOnlyKeysWithoutWaiters`, `PipelineKeepsItsDeadlineAcrossReads`, `FillerThatTakesALock*` and
`StoreBetweenTheLookupAndTheWaitIsNotOverlooked`.
