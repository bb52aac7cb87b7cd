# A set supersedes the plain sets that it would wait for

This closes two open points of pending-writes-check.md for `set`: the wait of 1.4 s behind a loader, and the queue of a hot key that never drains.

A superseded set is linearized just before the newer one, for its key, and its connection only replies. Three conditions make that exact:

| Condition | Otherwise |
| --- | --- |
| Only plain sets precede it on its connection | An earlier get could return the newer value, or an earlier flush remove it |
| It has not been admitted | It could be executing on another worker |
| The newer set has been stored. It holds the table's mutex meanwhile. | Both would be lost if that one then waited for space, and its connection failed |

Rejected: a set of the keys that each backlog reads, which would also serve mixed backlogs, at the cost of memory for each get. And superseding by a delete, whose reply depends on the
earlier write. Other commands still wait, with expected failures of their own.

Measured on real processes, with 2,000 closed-loop connections, 3 workers and one pause of 40 ms (two runs): sets of one key reach 49,000 and 55,000 a second, against 16,000 and
24,000 at 29aa4e5. With 100,000 keys, both builds reach 38,000 to 58,000. The loader's case is shown in virtual time only.

Superseded sets were first missing from `cmd_set` and `total_items`, which three process tests found.

A reload that lowered `max_buffered` left the table over its limit, so that no write was registered. Each connection's first 64 writes now have a limit of their own.
A retry within 1 ms of a delayed write, before its close, still races: only a wait shows that a timeout is possible. It has an expected failure.

## Tests that were replaced

| Before | Now |
| --- | --- |
| `AbandonedWriteTest` and `ClosedConnectionsTest` required that the retry waits | It may supersede. The replies and the final values are the same. `RetryOfARetryIsLast` and `WithdrawalWakes*` use requests that still wait. |
| Expected failures `SetWaitsAtMostASecond*`, `QueueOfAHotKeyDrains*` | `SetSupersedes*` and `QueueOfAHotKeyDrains*` pass. `DeleteWaitsAtMostASecond*` and `QueueOfAHotCounterDrains*` are expected to fail. |
