# L1: half-closed bulk loads lost writes that nobody had raced

Found by an independent tester (a model): 32 loaders of distinct keys lost 2%. The project's own test lost 5 writes in CI, and had been
loosened for sanitizer builds. Without receive timestamps, `set noreply` and a close deleted the key.

Cause: the table of recent writes kept extra keys only for 2 s and only once a close had been seen, and took any dropped key for a conflict.

Fix: see bug-w2-abandoned-write-order.md, which needs no timestamps. Each tenant's `WriteHistory` grows for as long as a request is pending that is
older than its entries, and shrinks afterwards. Entries take 12 bytes with 51 bits of the hash, so that 3.6 million fit in 52 MiB.

Cost: that memory, within `max_buffered`. For what happens at the limit, see bug-n37-bulk-loaders-overflow.md. Two keys with the same 51 bits count as one.

Tests: `test_parallel_bulk_loads_with_a_half_close_store_everything`, again with no loss in any build, and `WriteHistoryTest.KeepsEveryKeyForAPendingRequest`.
