# W102: a destination that crashed during an evacuation later served the shard too

Found by an independent tester (a model).

**Symptom.** The operator repeated the evacuation and forgot the source. Two servers then served the shard for good, and `audit` exited with 0.

**Cause.** `forget` confirmed an undecided arrival, although the source had aborted it and moved the shard elsewhere with the same move count.

**Fix.** Without its source, a destination aborts, unless the directory shows that the source has committed that very move. `audit` fails if two servers serve a shard.

**Test.** `test_destination_aborts_if_its_source_is_forgotten`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.

**Cost.** `forget` no longer starts a tenant whose source died between its record and the commit. That tenant would have started empty, and now needs a table, like the dead server's other tenants.
