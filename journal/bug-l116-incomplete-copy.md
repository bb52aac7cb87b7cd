# L116: warming said `copied` without all items

Found by independent testers (models), in three forms.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 14 to 19% of the items were missing, from a memtide source whose lender stalled | A miss of a listed key counted as absence, and the third pass was the last | Passes repeat until one neither copies nor misses a key. A key that is gone is not listed again. |
| A raised `max_value_size` was ignored | The parser kept its limit, and the copy had ended | A reload updates the parser, and a higher limit restarts the copy |
| An upgrade emptied a `copied` tenant that had had no request | The copies could not be checked without the source's earlier counters | The handover has those counters, unless the copies are about to be discarded |

The handover of 0.4.0 has no counters. Its copies stay until the source answers, and are then made again, so a dead source costs none.

`test_warm_from.py` had been loosened to 99%, since memcached's dump omits locked items. A dump that is shorter than `curr_items` now repeats after 1 s. That count includes expired items, so three such dumps without a new key end the copy too.
The test requires every item again.

**Cost.** A source with expired items reaches `copied` two dumps and 2 s later. One that keeps missing a listed key stays `copying`, and `last_error` says so. The tester's script lost 0 of 83,886 items.

**Tests.** `WarmerTest.CopyContinuesWhile*`, `DumpThatIsShorter*`, `RaisedValueLimit*`, `UpgradeBeforeTheCutover*`, `UpgradeAtAnyStepOfTheCutover*`.
