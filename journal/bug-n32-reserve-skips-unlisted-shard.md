# n32: a reservation skipped a stopped server's shard

Found by an independent tester (a model). `reserve` and its cancellation exited with 0 although a stopped server had a shard that its 160-byte summary omitted.

**Cause.** A truncated summary gave only a warning.

**Fix.** It is the same error as for a listed shard.

**Cost.** While such a server is down, every tenant's reservation needs `--node` or `memtide forget`.

**Test.** `test_reserve_needs_a_stopped_server_whose_summary_may_omit_a_shard`.
