# W115: a dump of a warming tenant omitted most keys

Found by an independent tester (a model). While the tenant was `copying`, a dump listed 247 of its 20,000 readable keys and ended normally. Deleting by prefix then left old values.

**Cause.** A dump lists the cache, and a get also reads the source.

**Fix.** The dump is refused with `BUSY`, as memcached's is while its crawler works, until the copy is complete. It is refused again once the cache drops an item, which is still readable at the source.
If that happens during the dump, it ends with an error and a close, since clients read until `END`. Items that a lender has lost are copied again if they fit.
Waiting was rejected: a copy takes minutes, and never ends in a full tenant. Merging the source's dump would list keys twice or not at all as they move.

**Wrong turn.** The first fix counted only evictions, up to 10 ms late, and only at the dump's start. An independent tester (a model) crashed a lender: the dump listed 21 of 8,388 readable keys and ended normally.
The count now has recalled, lost and corrupted items too, and the dump reads it itself. Counts alone do not suffice, since a dump that waits for a lender sees its loss before the cache counts it.

**Cost.** A tenant that cannot hold the source's items has no dump until `warm_from` is removed.

**Tests.** `WarmerTest.DumpIsRefusedWhile*`, `WarmingLenderTest.*`. `test_upgrade_continues_warming_and_a_dump` now waits for `copied` before its dump.
