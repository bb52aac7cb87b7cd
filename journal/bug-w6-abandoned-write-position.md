# W6: an abandoned write won if it was large, second for its key, or followed by many writes

Found by an independent tester (a model), with a write behind a `touch` at a paused lender, and a retry before the close.

Cause: a connection recognized its own writes by their times, so its own `delete` hid the other client's `set`. A value that took several
reads got the time of the close, and the check for dropped keys did not apply once the close was known.

Fix: see bug-w2-abandoned-write-order.md. `WriteHistory` records the writer. A connection's own write keeps in the entry whether another
writer preceded it since its input arrived. A request is dated by its first byte. A dropped entry overtakes every write that is as old.

Tests: `AbandonedWriteTest.OwnEarlierWriteOfTheKeyHidesNoNewerOne`, `RequestIsDatedByItsFirstByte`, `WriteHistoryTest.DroppedKeyStillOvertakes`.

## A close that came after the wait

The tester's script with 150,000 deletes still gave an old value in about half of its runs.

Cause, measured: recording each delete in the history had raised their time from about 35 to about 95 ms, and to 200 ms on busy CPUs. The client's close
then came after the touch's wait of 200 ms. The `set` behind it ran on an open connection, which counted as proof that it was not abandoned. With the close
delayed by 0.25 s, the old value won in 10 of 10 rounds. Faster deletes would only have moved that limit.

Fix: behind a wait for a lender of 50 ms or more, an overtaken `set` or `replace` is in doubt on an open connection too. It is stored with an expiry in the past.
The key misses, and a client that still waits gets the usual reply with a real CAS token, as if the item had been evicted. The delayed close then gave 0 of 10.

Rejected:

- Ordering the `set` ahead of the newer one, which would keep that value. It follows the touch, and the touch applies to whatever a third write stored after the
  newer one, so no order of the four would explain the replies.
- The same doubt after a pause of the home server, or behind `miss_wait`. Every stall, or every stampede, would delete each key that has two writers.

Cost: if two healthy connections write one key during an outage's wait, and the later write is in a pipeline behind that wait, the key misses. That miss is not
needless. The server has the same bytes at the same times as from a client that has retried and will close, so it can serve the waiting value in neither case. The other value is
ruled out by the connection's own order, as above. A key with one writer (but see n148), a wait under 50 ms, and `add`, `cas`, `incr` and `append` are unaffected.

Tests: `WriteBehindALenderTest.*`. `OvertakenValueIsNeverServed` failed without the fix.
