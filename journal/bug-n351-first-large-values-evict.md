# N351: the first large values of a load evicted items

Found by a developer (a model), in the counters of the script of [N350](bug-n350-loaders-wait-for-seconds.md). 64 new connections each set 1 MB in a tenant of 32 MiB, under `max_bandwidth`.
It evicted 34 items beside idle leased pages, and none if each connection had first set 140 kB.

**Cause.** Only finished writes made a connection a loader. So each first value, however large, used the other writes' allowance of 200 ms, and then evicted.

**Fix.** The size of the value that a `set` or `add` is storing counts too. It does not count within 1 s of a retrieval, so connections that mix gets and large sets wait no longer than before.

**Cost.** A large value on a connection without a recent retrieval now waits as a loader's does. In the script, the longest write took 12.3 s instead of 11.9 s, and nothing was evicted.

**Test.** `TheFirstLargeValuesOfNewConnectionsEvictNothing`, which evicts 37 items without the fix.
