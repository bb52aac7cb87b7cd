# n179: a wait for a lender of 50 to 200 ms often causes no doubt (open)

Found by a tester (a model). It is not a regression. A `set` waited behind a `touch` at a paused lender for 80 or 120 ms. Its client retried, and closed after the wait. The old value won in 5 or 6 of 6 rounds
if another client had met the outage first, if the worker's previous read was late too, or if the wait was below `read_timeout`.

**Cause.** A round counts as a wait only if a read has `was_delayed`. For a read that is answered in the end, only `Link::handle_timeout` sets that: once for each outage, and not on a link that is already slow.

**Failed attempt.** Doubting the writes behind every round that has waited 50 ms, whatever `was_delayed`. The tester's script then gave no old value, also with a `read_timeout` of 500 ms.
But a healthy fleet without spare CPU time began to drop writes. Clients pipelined `touch` of borrowed items and `set` of 20 shared keys for 10 s, and never timed out:

| Runs with expired writes | Before | With the attempt |
| --- | --- | --- |
| Six fleets on 2 CPUs | 0 of 12 | 7 of 12, with 102 to 513 of about 90,000 sets |
| Six fleets on 18 shared CPUs | 0 of 7 | 1 of 7, with 41 of 345,000 sets |

That trades an old value after a timeout, a retry and a late close for lost writes without any fault, so it was not kept.

**Test.** `WriteBehindALenderTest.OvertakenValueBehindAnUnmarkedWait*` is expected to fail.
