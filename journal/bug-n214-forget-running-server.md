# N214: `forget` of a running server discarded the tenants that had moved there

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** It took only an admin port that the command could not reach.

**Cause.** The marker of a removed shard dropped the moved settings, also at a home that was serving.

**Fix.** The marker drops them only at a start. A running home withdraws it.

**Test.** `test_running_server_that_is_forgotten_by_mistake_keeps_its_tenant`. The tester's script holds.

**Cost.** None.
