# W108: after an aborted move, an abandoned large write replaced its retry

Found by an independent tester (a model): a `set` of 300 KB, in 154 of 160 trials.

**Cause.** Only a round after a pause looks for a close that a receive window holds back. The pause detector watches the process, which runs during a hold.

**Fix.** The end of each hold is a pause of its tenant, with its start and end: for a move, a refused upgrade, and a restored endpoint. The tester's script gives 0 of 40.
The neighbors get no round and no evidence from it.

**The same mistake elsewhere.** A test of all combinations found that a large write whose connection was still open lost in every pause, a hold or not:

| Cause | Fix |
| --- | --- |
| A round left out an open connection if any of its bytes had arrived since the round began, as held-back bytes do | It registers the requests that had begun before |
| A value that was partly in the log had no arrival time | A partial request keeps that of its first read |
| In a pause of over 200 ms, TCP's timer sends a little more, and the first read had only that timestamp | The first read after a pause peeks at one byte |
| A read opens the window, and returned the new bytes too, with their timestamp | That read takes only the queued bytes, and a TLS read makes one receive |

I had assumed that one `recvmsg` returns only what was queued before it. On two busy CPUs, all of six runs of 15 trials showed otherwise.

**Cost.** One round after each hold, and up to three system calls for each connection with input after a pause. A TLS `set` of 100 KB took 136, 121 and 121 µs of CPU,
against 130, 121 and 109 (real processes, one CPU, alternating).

**Tests.** `test_retry_follows_its_abandoned_write` fails in 20 of its 24 variants without the fixes of W108 and W110 to W112. In the other four, the hold closes the TLS connections.
`CloseMonitorTest.HoldIsAPauseOfItsTenantOnly`.
