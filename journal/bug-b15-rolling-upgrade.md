# B15: the rolling upgrade had no order, and the program no version of its own

**Found by** an independent tester (a model). In an upgrade from 0.1.0, each upgraded server was a fleet of one until a seed had been
upgraded. Between the installation and the restart, `systemctl reload` failed with a bare HTTP 405. The program called itself 0.1.0.

**Cause.** The peer protocols of 0.1.0 and of later releases do not talk, so an upgraded server can join only through an upgraded seed.
The new unit runs `memtide reload`, for which 0.1.0 has no route. Nobody had raised the version.

**Fix.** The program is 0.3.0, and 898d004 counts as 0.2.0. docs/operations.md gives the order, a seed first. This part is a fix of the
document, since the code could do better only by speaking the old protocol, which has no TLS. A command that the running server lacks
now says to restart it, or for `reload` to send SIGHUP.

**Tests.** `test_reload_names_the_remedy_for_a_release_without_that_command` and `test_the_program_has_the_version_of_its_release` in
tests/cli/test_exit_codes.py. CI has no earlier release, so no test there runs the upgrades.

**Checked** on four real processes with a cluster key. 898d004 and 0.3.0 formed one fleet and borrowed from each other with no item
missing, and each opened the other's state file. From 9832bf4 in the documented order, both fleets traded and the last audit was exact.
An upgrade that ignores the order still gives fleets of one.
