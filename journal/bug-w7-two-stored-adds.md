# W7: two half-closing clients both got STORED for one lock

Found by an independent tester (a model).

Cause: an overtaken `set` or `add` was answered as stored and evicted at once, although nothing was stored.

Fix: both answer `NOT_STORED`. A refused `add` has no effect and is not recorded. If it were, it would overtake the next waiting `add`, and
a contended lock could stay free with every client refused.

Tests: `test_one_of_racing_half_closed_adds_is_stored`, `AbandonedWriteTest.OvertakenAddIsNotStoredAndBlocksNoOtherAdd`.
