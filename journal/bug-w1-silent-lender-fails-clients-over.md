# W1: a silent lender made clients fail over and read old values

Found by an independent tester (a model). A lender paused for 1.5 s, or dropped packets for 0.1 s. A mutation waited 1 s and got
`SERVER_ERROR`. Default spymemcached then failed over, twemproxy ejected the home server, and both later read an old value.

**Causes.** The reply and the wait were both outside what a healthy memcached does. And the one probe of a suspect lender lost
its SYN in the partition, which TCP repeats only after a second.

**Fix.**

- Every reply is an ordinary one: see `unavailable_item.h`. The error status is gone from the server and from the history checker.
- The wait moved from the cache's waiter list into `TcpPageReader`. A required read outlasts `read_timeout`, up to 200 ms of
  silence. The first worker that has seen that much marks the lender silent, and then nobody waits.
- The connection stays open at the timeout. A lender with a round trip of 80 ms is suspect for good, and a new connection would
  need more than 200 ms for its handshake, so its counters would have been invalidated although it answers.
- When a probe succeeds, a connection that is still silent is replaced, since it is in TCP's backoff.
- Probes overlap while no SYN is answered. None is added while one has connected, or a paused lender's accept queue would fill.
- A connection's pending requests share one budget (`RemoteItems::wait_time_`).

An earlier, unreleased attempt kept the wait in the frontend, with a timer for each connection, and failed a read after 10 ms of
silence once the budget was spent. That invalidates counters at a healthy lender on a busy machine. Here a lender must be suspect
first. At first each further silent lender therefore added a `read_timeout`: a tester measured 387 ms for one pipeline with 12 lenders cut off.
Now a worker that waits for one lender sends an empty read to all others once in each `read_timeout`, so their silences overlap. Only a lender
that fails near the end of the wait, or after it, still adds one: an item is worth more than 50 ms.

A `read_timeout` above 200 ms stays the wait. An operator who sets it has a network on which 200 ms of silence is normal.

**Cost.** After 200 ms, and no longer 1 s, `replace`, `append` and `prepend` invalidate their key. `incr` and `decr` now do so
too, where they had no effect. `delete` can wait 200 ms.

**Tests.** `LenderOutageTest.*`, `InvalidationTest.*`, `PageIoTest.RequiredRead*`, `SuspectLenderThatAnswers*`, `WaitForOneLenderFinds*`, `test_lender_outage.py`.

Default spymemcached (text and binary), twemproxy, Dalli and pylibmc over two shards
neither failed over nor read an old value in one run each of a pause, a partition and a crash; that test needs Java and is not in the suite.
