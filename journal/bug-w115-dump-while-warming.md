# W115: a dump of a warming tenant omitted most keys

Found by an independent tester (a model). While the tenant was `copying`, a dump listed 247 of its 20,000 readable keys and ended normally. Deleting by prefix then left old values.

**Cause.** A dump lists the cache, and a get also reads the source.

**Fix.** The dump is refused with `BUSY`, as memcached's is while its crawler works, until the copy is complete. It is refused again after an eviction, since the evicted copy is still readable at the source.
Waiting was rejected: a copy takes minutes, and never ends in a full tenant. Merging the source's dump would list keys twice or not at all as they move.

**Cost.** A tenant that cannot hold the source's items has no dump until `warm_from` is removed.

**Test.** `WarmerTest.DumpIsRefusedWhile*`. `test_upgrade_continues_warming_and_a_dump` now waits for `copied` before its dump.
