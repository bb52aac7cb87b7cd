# N52: a shutdown waited for a reload's name lookup

Found by an independent tester (a model). A tenant's `listen` was a host name, and three name servers were silent. After SIGHUP with an
unchanged file, SIGTERM took 27.6 s. Only resolv.conf bounds that. 898d004 has it too; it is a sibling of H11.

**Cause.** `listening_socket.cpp` resolves synchronously, on the signal thread (`run_server.cpp`). By the tester's reading, `memtide reload`
blocks the admin server's single command thread in the same way, and so `recall`, `drain` and the exit.

**Fix.** A name is looked up on a detached thread, and the wait for it ends when SIGINT or SIGTERM is pending. Reload commands have their own
thread. A timeout was rejected: with a dead first name server a lookup takes 5 s and succeeds, and so should the reload.

**Cost.** One more thread.

**Test.** `test_silent_name_server.py`
