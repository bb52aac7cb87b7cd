# n193: an active client keeps the long lines' turn (open)

Found by an independent tester (a model).

**Symptom.** With three quarters of `max_buffered` in use, another client's long line waited: without limit behind a line that
grew by 2 bytes every 0.5 s, for 6 s behind six gets that each waited for `miss_wait`, and for up to 3.5 s behind one fast
pipeline of long lines. Release 0.2.0 has the first two, and was not run for the third.

**Cause.** From reading: the turn has no time limit. It ends only with 1 s of inactivity, or with a turn of the connection that
leaves it a small buffer and no long line.

**Fix.** None was tried, for lack of time. A pipeline could leave the turn after each line. The other two hold their memory, so
they need a deadline after which they are closed.

The same tester saw 2 to 4 of 1,000 steady readers at 100 KB/s closed as owners of the turn, which protocol.md allows, against
none before n167's fix. That was not traced.

**Test.** `test_line_that_arrives_slowly_delays_no_other_line` is expected to fail. The other two cases have no test.
