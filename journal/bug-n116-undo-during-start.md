# N116: the maintenance steps left a server drained when a script ran them

Found by an independent tester (a model).

**Symptom.** `memtide drain --undo` right after a restart failed with "Connection refused" in 9 of 10 runs.

**Cause.** `systemctl restart` returns when the program has been executed, before its admin port listens.

**Fix.** `drain --undo` retries for up to `--timeout`. `Type=notify` was rejected, since it needs another library and helps only
under systemd.

**Test.** `test_undo_waits_for_a_server_that_is_starting`, which fails without the fix.
