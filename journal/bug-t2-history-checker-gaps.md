# T2: the history checker accepted two stored racing adds, and its clients always closed before they retried

Found by an independent tester (a model).

Cause: an item may be evicted at any time, so every absence was legal, and with it a second stored `add`.

Fix: `--no-losses` makes any absence of an item a violation, unless a half-closed connection's refused write explains it. `--half-close-percent` adds
such clients. With `--early-retry-percent` clients retry first. The server cannot know of the retry before the close, so the checker lets the first
write follow it until a command that starts after the close has been executed.

The test of half-closing clients fails on the previous release. That of early retries passes there too, so it is a guard and no proof. The checker
still omits the meta flags `N` and `I`.

Tests: `KeyChecker.WithoutLosses*`, `WriteThatWasRetriedBeforeItsClose*`, `test_half_closing_clients_lose_no_item_and_share_no_lock`,
`test_clients_that_retry_before_they_close_read_no_old_value`.
