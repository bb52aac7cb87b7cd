# n6: a failed `add`, `cas` or `incr` deleted another client's write

Found by a tester (a model): pymemcache's `set` and `close` lost about 800 of 3,000 keys while another client's commands on them failed.

Cause: the cache reported every mutation to the history of writes, whatever its outcome.

Fix: it reports only commands that change the item, and a `delete` or `replace` that finds nothing. Those two say that an older value must not
appear. A missed `incr` or `append` says only that nothing is cached, and a write whose key nobody else wrote has to be stored.

Test: `AbandonedWriteTest.FailedCommandsOvertakeNothing`.
