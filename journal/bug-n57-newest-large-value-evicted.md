# n57: a value of half the tenant was evicted right after its set

Found by a developer (a model): the fix of n45 made an existing test fail, and other seeds failed without that fix too. In a full tenant, 34 of 600 such values missed at the get that followed their set.

**Causes and fixes.** The first chunks of such a value are in the earliest segments when it is stored, so the cleaner examines it at once. The counts include the rows above.

| Cause | Fix | Misses |
| --- | --- | --- |
| An item is protected only in the epoch of its access, which can end at once | One more epoch for a value that is longer than a segment | 19 of 600 |
| A renewal made an old item as young as the newest | It stays one epoch older | 2 of 600 |
| The stall margin reached the current epoch while older items remained | It ends before that epoch, unless a write has waited 50 ms | 2 of 1,200 |
| A stalled cleaner skipped to a client segment of the current epoch | It skips only to older ones | 0 of 2,000 |

**Cost.** Within n45's.

**Test.** `CapacityTest.TheNewestValueIsEvictedLastAlsoIfItFillsHalfOfTheTenant`.
