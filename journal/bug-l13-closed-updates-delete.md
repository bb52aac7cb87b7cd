# L13: closing clients deleted a counter with `incr`, and an item with `gat`

Found by an independent tester (a model), with no fault.

Cause: every mutation overtook every other, and an overtaken one invalidated its key.

Fix: the history keeps replacements and updates of a key apart. An update is overtaken only by a replacement. `add` is recorded as an update:
otherwise closing clients that each send `add` and `incr` would delete and recreate their counter for as long as they overlap. `touch` and `gat`
are neither checked nor recorded, and a `cas` whose token matches is never overtaken.

Cost: a retried `incr` or `append` can count twice, and an abandoned `touch` can set the expiry of a newer value, both as in memcached. The
history checker now allows exactly that (`supersedes`).

Tests: `test_racing_updates_of_closing_clients_all_apply`, `AbandonedWriteTest.RacingUpdatesAndTouchesAllApply`.
