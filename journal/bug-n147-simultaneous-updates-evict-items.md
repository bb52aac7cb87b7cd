# N147 (open): simultaneous large replaces or appends of one key evict other items

The rest of N125, which an independent tester (a model) found with sets. Active uploads of `replace`, `append` and `prepend` take space as if their keys were distinct, so enough of them evict every older item, as before N125's fix.

**Tried.** N125's fix discarded them. Each refusal then removed the item that the other updates needed, with acknowledged appends (N145), from a quarter of the tenant on. N145's fix undid that part.

**Also tried, and not kept.** A prototype left an upload in its socket while the key's other uploads had declared a quarter of the tenant. It discarded nothing. In a tenant of 64 MiB with 10,000 items
of 3 KB, 100 clients each sent 1 MB to one key at a fixed pace, and one more client did so at full speed halfway through. Each cell is one run, and gives the lost items and the time of that last set.

| Duration of each upload | No wait | A wait of at most 200 ms | An unbounded wait |
| --- | --- | --- | --- |
| 0.1 s | 10,000; 19 ms | 0; 228 ms | 0; 173 ms |
| 0.5 s | 10,000; 77 ms | 10,000; 407 ms | 0; 508 ms |
| 2 s | 10,000; 4 ms | 10,000; 206 ms | 0; 1,112 ms |

In the runs that lost items at 0.5 s and 2 s, 24 to 35 sets also got `NOT_STORED`. The bounded wait helps only with short stampedes. The unbounded one holds a healthy client for as long as the slowest take (2.5 s behind
uploads of 3 s), and a client that times out fails over and can read an old value. The server cannot tell the two apart, since it sees only one receive window of a waiting upload. Either still evicts up to a quarter of a full tenant.

**Test.** `UnindexedChainTest.SimultaneousReplacesOfOneKeyEvictNoOlderItem`, expected to fail.

Since N155 this holds for sets too, as in release 0.2.0, and `SimultaneousUploadsOfOneKeyEvictNoOlderItem` is expected to fail as well.
