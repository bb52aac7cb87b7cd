# W103: a replaced home dropped its shard in silence, and gave the port to another tenant

Found by an independent tester (a model).

**Symptom.** `endpoints` omitted the shard and exited with 0. After a later move, its clients read another tenant's data.

**Cause.** Only the home's placement file had the port, and the commands took a shard for missing only while an old address forwarded it.

**Fix.** The directory has each port at which clients may expect a moved shard, and a move takes none of those. `audit` and `endpoints` compare the running shards with the directory.
A removed table and `forget` leave a marker, so that a shard that is gone on purpose fails neither.

**Rejected.** Starting the shard on the replacement. Its guards would have to be in the directory, which every peer reads.

**Test.** `test_replaced_home_keeps_the_port_of_its_lost_shard_free_and_reports_the_shard`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.
The tester's script required `audit` to pass while nobody served the shard. With that step changed to expect 2, it holds.

**Cost.** That of [the shard directory](shard-directory.md#cost).
