# n76: two more early dates deleted the key of a `set noreply` and a close

Found by a tester (a model). In both, A's write came long after B's had been answered.

| Case | Cause | Fix | Lost before | After |
| --- | --- | --- | --- | --- |
| A had sent 40 KB a second earlier, and the tenant had no writes since | A backlog's date ends at the first poll after its delay, and only writes polled | A timer polls every 2 ms until then | Up to 8 of 10 | 0 of 10 |
| A had sent a get, on busy CPUs | A poll recorded unread bytes after the worker had read them, and the record dated the next request | Whichever of the two comes second withdraws the record | 9 of 162,000 | 0 of 38,816 |

The second run is too short to prove much by itself. Comparing the backlog's end with the current time would need no timer, but a pause of the server would then
end the date of bytes that had arrived in time. Ignoring a late record was rejected too: the poll may have found newer bytes, and no later poll reports them again.

**Cost.** Up to 500 polls a second on a worker whose clients send 32 KiB at once.

**Tests.** `EndpointTest.BacklogOfAQuietTenantDatesNoLaterWrite`, `InputArrivalTest.ReportOfReadBytesIsWithdrawnWhileTheirRequestWaits`. The poll's side of
the second fix needs a preemption within a poll, and has no test.
