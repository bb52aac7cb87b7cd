# B6: an invalid file never raised `MemtideReloadRejected` under systemd

**Found by** an independent tester (a model). `systemctl reload` failed, but `memtide_last_reload_failed` stayed 0.

**Cause.** `memtide reload --config FILE` validated the whole file to find the admin address, and exited before it reached the server.

**Fix.** The command reads only `[node]`, and leaves the rest to the server. If the syntax or `[node]` is invalid, no address can be
trusted, so the unit first runs `check-config`, and on a failure sends SIGHUP and fails.

**Cost.** `memtide reload --config` exits with 1 and not 2 for an invalid tenant.

**Tests.** `tests/server/reload/test_unit_reload.py`.
