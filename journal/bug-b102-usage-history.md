# B102: upgrades inflated the usage history, and a move dropped it

Found by independent testers (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Each upgrade added all earlier gets to the history again | The cache's counters continue, and the first sample was compared with zero | A tenant's first sample is only a baseline |
| After a move, `report` advised 8 MiB where 61 were needed | The history stayed in the source's file | The move's description has the tenant's rows, which replace the destination's at the commit |

Merging the servers' histories in `report` was rejected, since an evacuated server is usually retired. The added field needs no new format version. A tenant that comes from 0.4.0 brings no history.

**Cost.** The history lacks the gets of up to a second at each start, upgrade and added tenant, and those during a move's copy.

**Tests.** `test_another_host_name_*`, `test_the_history_follows_a_moved_tenant`, `HistoryTest.CountersFromBeforeTheFirstSample*`.
