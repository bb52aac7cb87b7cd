# N300: the unit started before the clock, and made a custom state directory read-only

**Found by** an independent tester (a model), by reading the unit.

**Cause.** Without `After=time-sync.target`, a machine whose clock starts in the past refuses its certificates as not yet valid. That is exit code 2, which the unit does not restart.
`ProtectSystem=strict` leaves only `/var/lib/memtide` and `/run/memtide` writable, so no other `state_directory` could be saved.

**Fix.** The unit orders itself after that target, which waits only where `systemd-time-wait-sync` or its equivalent is enabled. It has `ProtectSystem=full`.
Documenting a drop-in with `ReadWritePaths` was not chosen, since the setting would still fail by default.

**Cost.** Outside `/usr`, `/boot`, `/etc` and the home directories, only file modes now restrict what the user `memtide` writes.

**Test.** `test_installation_and_package` checks both lines, and `systemd-analyze verify` accepted the unit. Nothing has run under systemd itself, so neither the bug nor the fix was observed there.
