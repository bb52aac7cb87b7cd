# H108: a placement file prevented a start that `check-config` had accepted

Found by an independent tester (a model).

**Symptom.** It happened after a restore, with a new IP address, and once a moved certificate had expired.

**Cause.** The outdated settings conflicted with the file before the server had applied the later move. A move binds a tenant to the destination's address. Moved settings were parsed as a file is, although nobody can renew them.
`check-config` read no placement file.

**Fix.** A later location drops the settings, whether or not they can run. A received tenant follows its server's host. Only a table's certificate must be valid. `check-config` applies the placement file.

**Rejected.** Leaving out a tenant whose moved certificate has expired. A reload would then have emptied it.

**Test.** `test_restored_server_starts_although_its_file_has_reused_a_port`, `test_received_tenant_follows_its_servers_new_address` and `test_expired_certificate_stops_no_server_and_returns_with_no_move`. All fail on 0.4.0.

**Cost.** `check-config` asks no seed, so it can report a conflict that the start would resolve. Its message says so.
