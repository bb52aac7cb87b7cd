# L14: an earlier write, or a flush that was not yet due, discarded a closed connection's set

Found by an independent tester (a model).

Cause: the date of merged segments had an error of two scheduler ticks, and a delayed flush was recorded when it was sent.

Fix: see bug-w2-abandoned-write-order.md. The earlier write's poll has seen the socket empty, so the order is exact, also across a pause. A
delayed flush is recorded when it is due. A timer does that: left to the next request, it would overtake that request however much later it came.

Tests: `test_write_before_a_close_is_stored`, `test_write_after_a_delayed_flush_is_stored`, `AbandonedWriteTest.DelayedFlushOvertakesOnlyOnceItIsDue`.
