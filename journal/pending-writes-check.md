# An independent check of pending writes

The check covers pending-writes.md, and the connections that move between workers. Figures are measured on real processes, on loopback, on a virtual
machine with a load average above 100. Each is one run unless stated.

## What held

| Load | Faults | Result |
| --- | --- | --- |
| Recorded text, meta and binary histories: 1.8 million operations, 8 workers, `miss_wait`, `max_buffered` of 4 MiB | 17 random ones | No violation, and no loss in a tenant that fits its floor |
| Retries after timeouts of 1 to 60 ms, counters of closing clients, `cas` loops, locks of half-closed `add` commands, truncated and reset pipelines, a password. Release, TSan and ASan builds. | Pauses of server and lender, reloads that rename and remove a tenant, a limit of 330 descriptors | Exact counters, one owner for each lock, rising CAS tokens, no sanitizer report, no idle CPU, no pending write or buffer left. Old values: see below. |
| php-memcached in six modes, Dalli, pymemcache and twemproxy, on short connections and five shared keys | Pauses of 20 to 200 ms | No miss in 10,899 sets. 813c450 had 541. |

## Fixed

| Bug | Before | After | Fix |
| --- | --- | --- | --- |
| Once loaders had filled the table, no other client's write was registered. A lone abandoned `set` then replaced its retry. | 11 reads of old values in 35 s with `max_buffered` of 4 MiB. 165 in 25 s under TSan, with reloads between 4 and 16 MiB. | 0, also under TSan and ASan. 25 and 63 with those reloads, which can leave the table over its limit until it drains. | The last quarter of the table is for connections with under 64 writes in it. |
| Each step of a round waited for a pass over the tenant's deep pipelines, and every write waited for the round. | Slowest set beside 32 pipelines and a closing loader: 637 ms (813c450: 7) | 34 ms | The participants have a level of their own, with half of the time. |
| Each write of a hot key searched the key's whole queue under the mutex, so a pause started a collapse that did not end. | 8,000 connections: 4,000 to 13,000 batches/s (813c450: 60,000 to 93,000), two runs | 13,000 to 28,000. With a window of 32, 13,000 to 23,000. | A binary search for the write's own entry, and a window of 256 before it. |

## Open

- **A hot key's queue does not drain** while its clients write faster than the queue is served. Each new write waits over 5 ms, is registered, and delays the next.
  A queued write costs two turns, a timer and a wakeup of another worker. So 1,000 closed-loop connections stay at about 30,000 batches/s, against 67,000 to 107,000.
  Not registering such waiters would end it, but would lose the order of a retry's retry.
- **A write waits for a loader's backlog** that has its key: 1.4 s beside four loaders at 100 Mbit/s, against 5 ms. A `set` could instead run at once and cancel the earlier one,
  if no other request for that key precedes it in the backlog.
- **Beyond its share of the table, a pipeline is registered 64 writes at a time,** each time at the end of its keys' queues. With six keys that other clients flooded,
  500 sets took under 2 s, as before, but over 20 s under TSan.
- **A round after a pause reads every backlog,** up to half of `max_buffered`. Beside 32 deep pipelines, writes waited 99 ms (140 before the second fix, 4 at 813c450).
  A limit on its time would make the order of writes depend on the load.
- **In a pause, a later write of a closed connection precedes an earlier one of an open connection,** as in 4 of 5 trials at 813c450. The opposite order
  is right for a client that retries and then closes, and the kernel's timestamps do not tell the two apart. guarantees.md claimed both, and now states the order.

## Replaced tests

Each was compared with its version at 813c450. The verdicts are model-labelled.

| Replacement | Verdict |
| --- | --- |
| `AbandonedWriteTest`, `WriteBehindALenderTest` | Stricter: the newer value instead of a miss. The case of a refused streamed value with a later request was lost, and is back. The delayed flush is given up by design. |
| `DelayedWriteTest` | Narrower by design: only a lone `set`, and a delete is remembered for 16,000 others instead of 450,000. |
| Tests of the deleted classes | Their outcomes are covered, except as in the next row. |
| `EndpointTest`'s cases, now `ReadAheadTest` | One gap: `FullWriteHistoryDoesNotShortenTheLookahead` showed that other clients' writes do not remove the protection, and had no successor. That hid the first bug. `BacklogsLeaveSpaceInTheTableForOtherClients` is its successor. The others are as strict, but for the late closes that the design gives up. |
| `test_abandoned_writes.py` | Stricter in the values and in requiring every trial. Weaker by design: five cases retry after 20 ms, and the Nagle case once the writes are pending. |
| `test_memory_budget.py` | The same test without its expected failure. |
| The history checker | Stricter: it accepts a subset of the refusals, and has tests of both new conditions. |
| `test_nonce_reuse.py`, for the script that intercepted OpenSSL | The same check, with chained values, flushes and abandoned writes, but 3 pauses instead of about 14. Without the sequence in the nonce it fails, with 101,690 reuses. It does not intercept the OpenSSL fallback, which gets the same nonces. Its minimum count includes page headers. |

## Two races that a whole CI run found

| Symptom | Cause | Fix |
| --- | --- | --- |
| `test_abandoned_writes_never_overwrite_their_retries[borrower]` read an old value in 20 of 140 runs, with 14 at a time | After a pause, a delayed connection's timer registered its writes after the acceptor had started the round, but before the round reached its worker. They had a later sequence than the round's, in which their retries were registered. | A round's rank replaces later ones: 0 of 168 runs fail |
| UBSan saw a round start in a destroyed `Endpoint`, once | asio queues a task that a single thread posts to itself only when its handler returns, so the destructor's task could overtake it | The rounds are stopped on the acceptor's thread |

Rejected for the first: waiting with the registration until no round is active, since rounds can follow each other without a gap; and ranking such writes
before the round, since they can be the retries of its closed connections.
