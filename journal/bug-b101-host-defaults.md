# B101: an upgrade took the machine's new name and CPU count

Found by an independent tester (a model). After a change of the host name, an upgrade renamed the server, and no command reached it. After a change of its CPUs, every later reload was rejected.

**Cause.** The new program parsed the saved configuration with the machine's present defaults.

**Fix.** Both are read once (`HostDefaults`), and the handover has them. A reload after a change of the host name now works too. The handover of 0.4.0 lacks the name, so that one upgrade still takes the present name.
It costs nothing.

**Test.** `test_another_host_name_other_cpus_and_a_full_disk_change_nothing`.
