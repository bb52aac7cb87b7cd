# N216: a reload gave a moved shard's port to another tenant

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** After a restore, a new table took a port that the server had forwarded, and the shard's clients read that tenant's data.

**Cause.** Only a move consulted the ports in the directory.

**Fix.** A reload makes the same check for each port that it adds. A start does not: its refusal would stop all tenants, and `stop-forwarding` could not run.

**Test.** `test_replaced_home_keeps_the_port_of_its_lost_shard_free_and_reports_the_shard`. The tester's script holds.

**Cost.** None.
