# n32: a reservation skipped a stopped server's shard

Found by an independent tester (a model). `reserve` and its cancellation exited with 0 although a stopped server had a shard that its 160-byte summary omitted.

**Cause.** A truncated summary gave only a warning.

**Fix.** It is the same error as for a listed shard. By itself that let any absent server with 8 long names block every tenant's
reservation. So a member's record also has hashes of the next 32 names, in an optional field of the gossip message and of the state file.

**Cost.** Up to 131 bytes in such a record. If an absent server has still more tenants, or its record came from release 0.2.0, every
tenant's reservation needs `--node` or `memtide forget`.

**Test.** `test_reserve_notices_a_stopped_shard_beside_many_larger_tenants`.
