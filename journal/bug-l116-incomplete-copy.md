# L116: warming said `copied` without all items

Found by independent testers (models), in three forms.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 14 to 19% of the items were missing, from a memtide source whose lender stalled | A miss of a listed key counted as absence, and the third pass was the last | A pass that misses a key which the previous one also missed does not count. A key that is gone is not listed again. |
| A raised `max_value_size` was ignored | The parser kept its limit, and the copy had ended | A reload updates the parser, and a higher limit restarts the copy |
| An upgrade emptied a `copied` tenant that had had no request | The copies could not be checked without the source's earlier counters | The handover has those counters, unless the copies are about to be discarded |

The handover of 0.4.0 has no counters. Its copies stay until the source answers, and are then made again, so a dead source costs none.

`test_warm_from.py` had been loosened to 99%, since memcached's dump omits locked items. A dump that is shorter than `curr_items` now repeats after 1 s. That count includes expired items, so the fourth counted pass ends the copy too.
The test requires every item again.

**Wrong turn.** The first fix had no limit, and repeated until a pass neither copied nor missed a key. An independent tester (a model) found that the copy then never ended while clients deleted keys or items expired:
each pass missed a few that had just gone, and copied some again whose copies had expired up to 2 s early. Only a repeated miss shows an item that the source hides.
A pass remembers the hashes of 14,000 missed keys. Beyond that, each miss of the next pass counts as repeated, since a sample could overlook a hidden item.

**Cost.** While items expire or are deleted, the copy takes four dumps and up to 3 s of pauses, where 0.4.0 took three dumps: about 12 s for the tester's 500,000 keys. A source that keeps missing a listed key stays `copying`, and `last_error` says so. The tester's script lost 0 of 83,886 items.

**Tests.** `WarmerTest.CopyContinuesWhile*`, `CopyEndsWhile*`, `DumpThatIsShorter*`, `RaisedValueLimit*`, `UpgradeBeforeTheCutover*`, `UpgradeAtAnyStepOfTheCutover*`.
