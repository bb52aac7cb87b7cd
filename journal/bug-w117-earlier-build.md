# W117: going back to a build without moves gave a shard two homes, and `audit` said exact

Found by an independent tester (a model).

**Symptom.** The earlier build served the shard of its table.

**Cause.** That build ignores the placement file, and cannot be changed. `audit` compared no shards.

**Fix.** `audit` exits with 1, and `endpoints` with 2, if two servers serve one shard. A status without `shard` counts as the shard of the server's name. The runbook forbids the step.

**Test.** `test_audit_and_endpoints_fail_if_two_servers_serve_a_shard`. The earlier build itself was not run again.

**Cost.** One more request in each pass of `audit`.
