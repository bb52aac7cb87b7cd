# W107: a source with an empty disk answered before it had caught up

Found by an independent tester (a model).

**Symptom.** It served the moved shard for 7 s after joining, again after a power cut, and for good once 16,384 shards had moved. The known issue of a source without any seed was the same bug.

**Cause.** The start asked the seeds for 2 s, took the first answer, and served without one. The directory was only in memory, and dropped entries beyond its limit.

**Fix.** [A majority saves each move, and a start waits for a majority](shard-directory.md). The directory's limit is in bytes, and refuses moves long before it drops an entry.

**Still open.** [Two cases](shard-directory.md#what-stays-open), each with several faults at once.

**Test.** `test_source_without_its_files_serves_nothing_until_a_majority_of_the_seeds_answers`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.
Also `test_move_is_refused_unless_a_majority_saves_it` and `ShardDirectoryTest.MovesAreRefusedBeforeAnEntryIsDropped`.

**Cost.** That of [the shard directory](shard-directory.md#cost).
