# L113: keys were invalidated as abandoned without a pause

Found by an independent tester (a model). This file covers the home server.

| Case | Cause | Fix |
| --- | --- | --- |
| Two half-closed clients of a Unix socket | Its unknown delay counted as the longest | Only a pause that the running timer or a hold has measured counts |
| Two slow readers after an idle second | The idle time counted as a long pause, and any wait as one in it | A pause is an interval, and only a write's time in it counts. An idle one counts only for input that arrived within it, and did not end it. |
| `noreply` after an earlier pause | An open connection kept its mark for good | Only a closed connection gets it |

The first case of a refusal now also needs an unknown order: if one write has certainly begun before the other, both are stored.

**Cost.** On a Unix socket, the pause of an idle server invalidates nothing, so the order of events alone decides there.

**Tests.** `test_idle_server_stores_the_sets_of_half_closed_*` and `test_earlier_pause_invalidates_no_noreply_set` fail without the fix.
