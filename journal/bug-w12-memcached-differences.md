# W12: unlisted differences from memcached

Found by an independent tester (a model). Each was compared with memcached 1.6.18 again before the fix.

| Difference | Cause | Fix |
| --- | --- | --- |
| `incr` refused `"41\0"` and `"7 hits"` | The whole value had to be a number | White space or a NUL byte ends it |
| `h` was 0 after `md I`, after an `incr` that needs no further digit, and after `mg N` | Every write reset the item's class | `Decision::is_in_place` keeps it |
| `touch`, `md I` and such an `incr` raised `total_items` | The log rewrites the record | They count as neither stored nor replaced |
| An oversized `set` raised `delete_misses` or `delete_hits` | It runs as a delete | `Operation::is_invalidation` |

memcached also increments `-0`, and a number that is followed by up to 512 KB. Arithmetic here reads no chain, and no client
stores such a counter, so these two are listed in docs/protocol.md.

**Tests.** `UpdateTest.*`, `MetaProtocolTest.ReportsWhetherAnItemHasBeenRead`, `LargeValueTest.OversizedSetCountsAsNoDelete`.
