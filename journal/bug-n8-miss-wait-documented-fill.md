# N8: the documented fill defeated `miss_wait`

Found by an independent tester (a model). 100 clients ran `read_through` of docs/guarantees.md on one missing key, with `miss_wait = "1s"`.
They caused 57 and 82 database reads in two runs. With plain `get` and `set` they caused one.

**Cause.** The `add` of the `PENDING` marker counted as the fill, and woke the waiters. They and later gets hit the marker, and read the database.

**Fix.** The server knows the manual's marker. Its `add` wakes nobody, and a get that would return it waits like one that would miss. The first get of
the marker returns at once and becomes the filler, since it may be another connection of the first client's pool. If a writer's `delete` makes the
filler's `cas` fail, one waiter takes over. The tester's script then gave 1 read.

**Rejected, not built.** Polling in the manual's code would not help the applications that have copied it. Taking any `add` after a `gets` for a
marker would hold up the readers of real values, such as a new counter.

**Cost.** One comparison for each get of a tenant with `miss_wait`. A marker with another value still ends the wait.

**Tests.** `test_documented_fill_with_miss_wait_reads_the_database_once`, `MissWaitTest.MarkerIsNoFill`, `FirstReaderOfTheMarkerIsTheFiller`,
`OneWaiterReplacesAFillerWhoseCasFails`.
