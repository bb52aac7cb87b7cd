# B103: `endpoints` printed an incomplete pool, and `upgrade --node` had the wrong exit code

Found by an independent tester (a model).

**Symptom.** At a server without a seed, `endpoints` listed one of three shards and exited with 0. `upgrade --node` of an unreachable server exited with 1, which means that something may have changed.

**Cause.** `endpoints` had its own list of problems. `upgrade` treated a failed status request as a failed upgrade.

**Fix.** `endpoints` uses the problems that `audit` uses. `upgrade` exits with 2 if its first server gives no status.

**Test.** `test_a_server_that_reaches_no_seed_says_so` and `test_a_fleet_upgrade_stops_at_the_first_failure`.

**Cost.** `endpoints` prints no pool while every seed is dead and not forgotten.
