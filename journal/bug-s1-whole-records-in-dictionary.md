# S1: a dictionary held whole records of single keys

**Found by** an independent tester (a model), who read complete, unique records from a dictionary after all keys had been deleted.

**Cause.** A piece was a run of 16-byte windows that were each common. If the text between two fields has 15 bytes or more, no window
spans two values, so a unique combination of common values is one run.

**Fix.** The trainer sorts the runs' suffixes, and takes only the common prefix of 32 adjacent ones, which come from 32 keys. Pieces are
separated, and ordered by their gain over all samples. The method comes from an earlier, unreleased attempt.

**Cost.** In one run of `memtide-bench density`, the ratio by pool fell from 5.97 to 5.83 for `carts` and from 4.45 to 4.38 for `requests`.

**Test.** `DictionaryTrainerTest.HoldsOnlyPiecesThatEnoughKeysHaveAsAWhole`.
