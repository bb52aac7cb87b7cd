# W104: a restored server forwarded one tenant's clients to another tenant

Found by an independent tester (a model).

**Symptom.** The clients read and overwrote the other tenant's items.

**Cause.** The server learned that a shard of its backup had left, and forwarded that shard's port, which another tenant had taken since.

**Fix.** Each port has an entry in the directory, with a revision that the placement file repeats. A later revision for another shard, or a release, ends the old address.

**Rejected.** A port in each shard's location only. The second tenant may have left too, and its clients still use that port. The test has both cases.

**Test.** `test_restored_server_forwards_no_port_that_another_tenant_has_taken`. With the fix undone by `faults.mutation_check`, that test and `test_placement_campaign.py` fail.

**Cost.** That of [the shard directory](shard-directory.md#cost).
