# N86: a reload that cannot reach its server is not recorded (open)

Found by an independent tester (a model).

**Symptom.** With a valid file whose `admin_listen` or whole cluster key has changed, `systemctl reload` fails, but
`memtide_last_reload_failed` stays 0.

**Cause.** `memtide reload --config` takes the address and the key from the new file, so the server never sees the reload.

**Fix.** None. The unit could send SIGHUP after a failed command, but the server would then apply a new key that cuts it off from
its fleet, while the operator is told that the reload failed.

**Test.** `test_unit_reload.py::test_server_records_a_file_with_another_admin_address`, expected to fail.
