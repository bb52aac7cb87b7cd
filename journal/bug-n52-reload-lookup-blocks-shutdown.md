# N52: a shutdown waits for a reload's name lookup

**Open.** Found by an independent tester (a model). A tenant's `listen` was a host name, and three name servers were silent. After SIGHUP with an
unchanged file, SIGTERM took 27.6 s. Only resolv.conf bounds that. 898d004 has it too; it is a sibling of H11.

**Cause.** `listening_socket.cpp` resolves synchronously, on the signal thread (`run_server.cpp`). By the tester's reading, `memtide reload`
blocks the admin server's single command thread in the same way, and so `recall`, `drain` and the exit.

**What remains.** All of it: there was no time, and no fix was attempted.

**Test.** `test_known_issues.py::test_shutdown_does_not_wait_for_the_name_server_of_a_reload`, expected to fail.
