# N210: a table that a reload added started a shard that another server had

Found by an independent tester (a model).

**Symptom.** With the runbook's second step before the move, both servers served, and `audit` exited with 0. A table for a shard that had moved elsewhere also served, until the end of the reload.

**Cause.** A table without a record always started, and a reload consulted the directory only afterwards.

**Fix.** A reload locates its new tables in the directory first. It refuses one whose shard is named after a running server with that tenant. `audit` fails for two homes.

**Not changed.** Two files can still give one shard that has never moved to two servers at their start. The directory has no such shard, and a starting server knows no member yet. `audit` exits with 1.

**Test.** `test_reload_starts_no_shard_that_another_server_has`, which fails on 0.4.0.

**Cost.** None.
