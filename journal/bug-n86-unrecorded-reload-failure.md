# N86: a reload that could not reach its server was not recorded

Found by an independent tester (a model).

**Symptom.** With a valid file whose `admin_listen` or whole cluster key had changed, `systemctl reload` failed, but
`memtide_last_reload_failed` stayed 0.

**Cause.** `memtide reload --config` takes the address and the key from the new file, so the server never saw the reload.

**Fix.** After a failed command the unit sends SIGURG. The server makes a dry run, and records a failure unless the file is in force.

**Rejected.** SIGHUP would apply a new key that cuts the server off from its fleet, while the operator is told that the reload failed.
SIGUSR1 would kill a server of an older release that still runs after an upgrade of the unit. Those ignore SIGURG.

**Tests.** The last two of `test_unit_reload.py`. Both failed without the fix.
