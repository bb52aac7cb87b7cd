# W6: an abandoned write won if it was large, second for its key, or followed by many writes

Found by an independent tester (a model), with a write behind a `touch` at a paused lender, and a retry before the close.

Cause: a connection recognized its own writes by their times, so its own `delete` hid the other client's `set`. A value that took several
reads got the time of the close, and the check for dropped keys did not apply once the close was known.

Fix: see bug-w2-abandoned-write-order.md. `WriteHistory` records the writer. A connection's own write keeps in the entry whether another
writer preceded it since its input arrived. A request is dated by its first byte. A dropped entry overtakes every write that is as old.

Tests: `AbandonedWriteTest.OwnEarlierWriteOfTheKeyHidesNoNewerOne`, `RequestIsDatedByItsFirstByte`, `WriteHistoryTest.DroppedKeyStillOvertakes`.
