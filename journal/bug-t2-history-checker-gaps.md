# T2: the history checker accepted two stored racing adds, and its clients always closed before they retried

Found by an independent tester (a model).

Cause: an item may be evicted at any time, so every absence was legal, and with it a second stored `add`.

Fix: `--no-losses` makes any absence of an item a violation, unless a half-closed connection's refused write explains it. `--half-close-percent` adds
such clients. With `--early-retry-percent` clients retry first. The server cannot know of the retry before the close, so the checker lets the first
write follow it until a command that starts after the close has been executed.

The test of half-closing clients fails on the previous release. That of early retries passes there too, so it is a guard and no proof.

With `--meta-flags-percent`, meta clients send `mg N`, `ms N` in append and prepend mode, `ma N J`, `md I` and `ms C I`. The model has the stale mark
and the recache winner, and checks `X`, `W` and `Z` in every hit of `mg`. It has two leniencies. Without `--no-losses` a stale item's first `Z` needs no
recorded `W`, since an abandoned get may have won. And an abandoned `md I` may follow a later write. A campaign of 4 minutes with these flags, and
15.2 million operations, had no violation.

The new outage test failed once in 20 runs, because of an older gap in the model. A `noreply` update of an item always counted as a success, which
supersedes an abandoned write. But the item may be lost, and then the update fails and overtakes nothing. The model now has both outcomes.

Tests: `KeyChecker.WithoutLosses*`, `WriteThatWasRetriedBeforeItsClose*`, `*Vivif*`, `*Invalidat*`, `AbandonedWriteCanFollowASuppressed*`,
`test_meta_flags.py`, `test_half_closing_clients_lose_no_item_and_share_no_lock`,
`test_clients_that_retry_before_they_close_read_no_old_value`.
