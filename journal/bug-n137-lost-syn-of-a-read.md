# n137: lost segments of a worker's connection exhaust the wait (partly open)

Found while fixing [n136](bug-n136-stalled-handshake-blocks-probes.md). With 10% packet loss each way, `incr` still deleted borrowed
counters, although the lender answered probes.

**Cause.** After a probe succeeds, the worker repeats its reads on a new connection. That one sent a single SYN, so a loss cost a whole
`read_timeout` and another suspicion. Three such losses in a row exhausted the wait. A connection for transfers lost a second in the same way.

**Fix.** `connect_redundantly`: while the first SYN has no answer, a second socket sends a new one every 10 ms, for 200 ms. The first
socket to connect does the only handshake. The first attempt is never restarted, so a long round trip still connects.

Real processes with 8 clients, for 60 s, side by side on a busy machine. A cell has the episodes in which the wait ran out, and the deleted counters.

| Version | 10% loss, about 87,000 `incr` | 10%, about 137,000 | 20%, about 39,000 |
| --- | --- | --- | --- |
| Before | 5; 17 | 8; 1,426 | 83; 5,447 |
| Redundant SYNs | 0; 0 | 2; 8 | 22; 1,772 |
| Also more probes while their SYNs are lost (not kept) | 3; 360 | 2; 5 | 31; 822 |

In three earlier runs of 20 s at 10%, the fix deleted 81, 0 and 0 counters, against 0, 8 and 181.

**Failed attempt.** The large counts come from episodes in which no probe succeeds for 200 ms, so that the lender counts as silent. Not
counting probes with a lost SYN against the limit of four showed no clear gain. Taking over a probe's connection was not built: it is on another
thread, and serves only one of the workers.

**Open.** A packet capture at 15% showed repeated losses of requests, replies and handshake segments, each of which costs TCP 20 ms or more.
A few in a row exhaust the 200 ms. No bounded wait survives every sequence of losses, and a longer one makes clients fail over.

**Cost.** One more descriptor for each connection that is waiting for its SYN, and up to 20 more SYNs.

**Tests.** `RedundantConnectTest.*`, and `test_prepend_survives_lost_syns_at_a_lender_that_answers_probes`, which failed without the fix.
`test_prepend_survives_the_loss_of_every_second_syn` has a `read_timeout` of 50 ms, and lost items in 7 of 8 runs without the fix. It reports a loss as an
expected failure under a sanitizer, or if the servers' threads have waited 40 ms for a CPU.
`test_prepend_survives_lost_replies_at_a_lender_that_answers_probes` is expected to fail.

These three used `append` until that stopped reading the value. They then passed with no packet dropped, and now fail in that case. With `prepend`, the last one fails in 8 of 8 runs.
