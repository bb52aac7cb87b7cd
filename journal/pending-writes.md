# Pending writes: a retry waits for the delayed write of its key

This replaces the write history of abandoned-writes.md and bug-w2-abandoned-write-order.md.

## Problem

A client times out, closes, and writes the key again on another connection. The first write must not replace the second.
Release 0.3.0 let the retry run, recorded every write, and deleted the key when a closed connection's write might be older.
Each wrong estimate of an arrival time therefore deleted data: 47% to 100% of the keys in five patterns of plain use.

## Options

| Option | Plain use | Pipelined set | Result |
| --- | --- | --- | --- |
| No mechanism, as in memcached | Loses nothing | Cheapest | Every wait for a lender can bring an old value back |
| Write history (813c450) | Deletes keys | 1.5 to 2.3 µs | Replaced |
| Order the two writes, and refuse neither | Loses nothing | 1.0 to 1.2 µs | Kept: a false suspicion costs only latency |

## Measurements

Measured on real processes: 2 workers on 2 CPUs of a busy virtual machine, loopback, 100 B values, 400,000 keys. Three alternating
runs of 0.6 s, as CPU time of the server for each key. The new side also has the virtual-time scheduler and the request timers.

| Load | 813c450 | Now |
| --- | --- | --- |
| Pipelines of 16 sets, uniform | 1.57, 1.51, 2.34 µs | 0.98, 0.99, 1.18 µs |
| The same, Zipf | 2.11, 2.05, 2.03 | 1.00, 1.03, 1.00 |
| Single sets | 11.5, 11.5, 13.0 | 8.3, 13.5, 10.3 |
| Single gets, which this change does not concern | 9.3, 7.7, 8.5 | 9.7, 8.3, 9.9 |
| Connect, get, set, close | 48, 50, 42 | 37, 36, 33 |
| One set every 20 ms beside 5,000 idle connections: median latency, CPU (one run) | 1,066 µs, 5.5% | 192 µs, 2.1% |
| One set every 1.2 s, likewise. Each now needs a round. | 1,079 µs, 0.2% | 424 µs, 1.1% |
| No requests | 0.10% | 0.08% |

Two proxy connections with 10,000 sets/s each of shared keys have a p95 of 0.30 ms, and 0.41 ms with disjoint keys.
Seven patterns of plain use with pymemcache, php-memcached and loaders lose no key. Of 1,000 pairs of sets on consecutive
connections, the second won in all, and in 848 on memcached (one run).

With and without registration during delays (three alternating runs, medians): the matrix row `overload` had a p99 of 77 against 149 ms, 4% more database reads
and 19 MiB more RSS, and `values_200kb` 3.1 against 2.6 ms. Single runs of `overload` differed by more in both directions.

## Decisions

- **Ranks instead of appends.** Workers register their closed connections concurrently, so appending gave the order of their wakeups. A round now
  reserves one sequence number, and its connections are sorted within it: closed ones first, by the arrival of their oldest input, then by accept order.
  None of them writes before the round has ended. Accept order alone puts a retry on an older connection first.
- **Writes that arrive within 5 ms of each other do not wait**, unless the earlier one's connection has closed. A waiting connection registers its own writes.
  So without this rule, one delay among busy writers of hot keys could serialize them for good. This is reasoning: the variant without the rule was not measured, and pending-writes-check.md shows a queue that lasts in spite of it.
- **Registration takes turns** of 512 requests or one read. The scheduler then charges it to its tenant, and 8 MiB of backlog delays no neighbor.
- **The pause timer** ticks every 4 ms, and stops 1 s after the last read. The idle interval then counts as a pause, which costs one round.
  Reads count as ticks, so a starved acceptor thread causes no false pause. Kernel timestamps cannot replace the timer: a later packet overwrites them.
- **The search for a close ends after the age of the connection's input,** within 40 ms and 1 s. It goes on while 16 KiB arrive within 8 round trips,
  which a steady sender also does. At 10 MB/s, it would otherwise stop the tenant's writes for 0.8 s after each pause (computed).
- **Only a client that awaited a reply can have timed out.** So a long pause invalidates nothing for `noreply` writes or after `quit`, and nothing for
  writes that have waited under 50 ms.
- **CAS tokens date items.** They encoded the second of the write, which cannot tell a retry 0.3 s after a reply from a write before it. They now follow
  the monotonic clock in microseconds, and lead it by at most 8 ms. A key that is written over a million times a second can lead further.
  Deletes go to a direct-mapped table of 128 KiB.
- **The table takes at most a quarter of `max_buffered`.** Later writes of a backlog are not ordered. An entry that stands for all keys would order them,
  but would stop every writer of the tenant behind one loader.

## What went wrong

- **A deadlock.** An unregistered write waited for an entry, and a round then gave it a lower rank than that entry. It slept on, and the other waited for it.
  Racing half-closed `add` commands hung. `RandomRegistrationsNeverDeadlockOrLoseAWakeup` found it with its sixth seed. A first registration now wakes its connection.
- **Read-ahead held replies back.** Replies waited for the next remote read so that one send took both, which relied on an input that runs empty.
  They now wait for at most one.
- **Read-ahead broke the memory budget.** After one buffer of 8 MiB, malloc raised its thresholds and kept freed memory for each worker: a peak of 206 to 225 MiB
  where 0.3.0 had 112 to 114. Buffers from 2 MiB on are now mapped.
- **The flaky `DelayedRestOfAStalledBacklogOverwritesNoNewerWrite` of 0.3.0** failed 6 times in 240 with six copies on one CPU. I first suspected the kernel's timestamp
  of the backlog, but that was right in 120 of 120 trials. The cause: once the last request was complete, the server waited only 1 ms for the close, and the test's thread
  could be preempted between `send` and `shutdown`. With a sleep of 3 ms there, it failed 20 times in 20. The retry now waits for the write itself, so the time of the close does not matter.

## Cases that are given up

Each has a twin in plain use from which the server gets the same bytes at the same times. The two need opposite values, so a server can only serve a wrong one in
one of them, or delete the key in both. In the twins, B's write is the newer and must be stored.

| Abandoned case: A's write is the newer | Twin in plain use |
| --- | --- |
| Both connections have closed when the server wakes up. B sent first, timed out, retried on A, closed A, and only then closed B. The kernel dates each write by its close. | A writes and closes, and then B does |
| The retry on A runs before B's close arrives, while B's write is unread for a few milliseconds | Two open clients race. Only a write that has waited shows a timeout to be possible, and the server takes 5 ms as the least. Kernel timestamps could order single requests, but not those with later bytes behind them. |
| The network delays B's `noreply` write, pipeline, first request, or `set` and `quit`, until after A's reply | B sends the same after A's reply: pymemcache's default, a loader, `nc`, php-memcached with buffered writes (bug-n134-*) |
| B's close arrives a round trip after its delayed write (bug-n40-*) | B stays open and awaits its reply, until the write has run |
| The rest of a backlog comes after the wait for it has ended | B makes those requests only then |

A `flush_all` with a delay no longer removes a write that was waiting when it became due. A server could tell that case, so it has no such proof.
But the flush is no retry, and the write is unanswered until after it, so storing it is linearizable.

Two shapes remain in which the key is deleted, because a timeout causes them and client libraries do not. Both need a client that closes, without `quit`,
while it awaits a reply. The twin of the first is a script that half-closes a used connection after a lone `set`. The README lists it.

The network rule also misses a newer item that is remote, evicted or has a client's CAS token, and a delete that the table has forgotten. Those are limits of memory, not proofs.

## Tests that were replaced

| Before | Now |
| --- | --- |
| `AbandonedWriteTest.*`, `WriteBehindALenderTest.*`: a miss after an overtaken write | `AbandonedWriteTest.*`, `ClosedConnectionsTest.*`: the newer value. The expected failures n141, n148, n179 and n188 are ordinary cases. |
| `DelayedWriteTest.*`: every closed store that asks for a reply | The lone `set`. All other shapes must be stored. |
| `WriteHistoryTest`, `RetiredWritesTest`, `AgingFilterTest`, `InputArrivalTest`, `StallRecoveryTest` | Deleted with their classes. New: `PendingWritesTest`, `PauseDetectorTest`, `CloseMonitorTest`. |
| `EndpointTest`'s 13 cases of abandoned writes, backlogs, lookaheads and the history, and `ConsecutiveConnectionTest` | `ReadAheadTest.*`, without sleeps. The half of `DelayedRestOf*` whose write arrives after the retry's reply, and `LookaheadAfterAStallFollowsASteadySender`'s late close, need no close any more or are given up above. |
| `test_later_bytes_do_not_date_*`, `test_pipeline_that_a_window_holds_back_*`: a retry without any delay, then a miss or the newer value | `test_retry_follows_*`: a timeout of 20 ms, then the newer value |
| Three other tests of `test_abandoned_writes.py` accepted a miss | They require the newer value |
| Expected failures n105, n122, n134, n148 | They pass |
| The history checker accepted the refusal of any half-closed write | Only after a delay of 50 ms, and never with a CAS token |
| `DifferentialTest` ran on a clock that stood still | It advances 2 ms a round, since CAS tokens follow the clock |

## A second pause during the search

The search for a held-back close ended 40 ms after the start of its round, also if the worker had hardly run since. The retry then ran first, and the
old values won. Under ThreadSanitizer, with 2 CPUs and 8 busy loops, `test_retry_follows_a_pipeline_that_a_window_holds_back[receive_window]` failed 3 of 18 runs.
Intervals between the search's steps now extend its timeout, up to 1 s: 0 of 54.
