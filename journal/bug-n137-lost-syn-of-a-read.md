# n137: lost SYNs of a worker's connection exhaust the wait (open)

Found while fixing [n136](bug-n136-stalled-handshake-blocks-probes.md). With 10% packet loss each way, `incr` still deletes 8 to 16 of about
60,000 borrowed counters, although the lender answers probes. Only the commands that have waited for 200 ms are affected.

**Cause.** After a probe succeeds, the worker repeats its reads on a new connection. That one sends a single SYN, so a loss costs a whole
`read_timeout` and another suspicion. Three such losses in a row exhaust the wait. The test below shows this mechanism; the deletions
under random loss were not traced one by one.

**Not tried, for lack of time.** A worker could overlap SYNs as the probes do, or take over the successful probe's connection. Restarting its only
attempt early would never connect on a path with long round trips. No bounded wait survives every sequence of random losses.

**Test.** `test_append_survives_lost_syns_at_a_lender_that_answers_probes`, expected to fail. It failed in eight of ten runs, since any additional
connection changes which SYNs are dropped.
