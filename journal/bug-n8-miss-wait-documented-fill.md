# N8: the documented fill defeats `miss_wait`

**Open.** Found by an independent tester (a model). 100 clients ran `read_through` of docs/guarantees.md on one missing key, with `miss_wait = "1s"`.
They caused 57 and 82 database reads in two runs. With plain `get` and `set` they caused one.

**Cause.** The `add` of the `PENDING` marker counts as the fill, and wakes the waiters. They and later gets hit the marker, and read the database.

**What remains.** All of it: there was no time, and no fix was attempted. The server cannot tell the marker from a value.

**Test.** `test_known_issues.py::test_documented_fill_with_miss_wait_reads_the_database_once`, expected to fail.
