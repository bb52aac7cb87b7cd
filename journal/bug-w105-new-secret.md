# W105: a restored server served a departed shard for good, after a later home had been replaced

Found by an independent tester (a model).

**Symptom.** A get at its address returned overwritten values.

**Cause.** The replacement signed its moves with a new secret, and a server with the old one dropped such locations without a message.

**Fix.** Any newer location ends the tenant. Only one that is signed with the known secret gets forwarded clients. The port stays reserved either way.

**Test.** `test_restored_server_learns_of_a_move_by_a_home_that_was_replaced`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.

**Cost.** A holder of the cluster key can now stop a tenant that has moved, as it already could any other. It still gets no client's bytes.
