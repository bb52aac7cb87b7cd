# N87: a shutdown waited for a reload's read of a stalled disk

Found by an independent tester (a model).

**Symptom.** While a reload read a FIFO that stood in for a stalled disk, SIGTERM had no effect for 20 s. It is a sibling of N52.

**Cause.** SIGHUP read the configuration, key and password files on the signal thread, and the exit joined the thread of `memtide reload`.

**Fix.** The files are read on a thread that a stop signal abandons, as N52's lookups are. A start reads the state and usage files on
such a thread too.

The first fix started a thread for each reload. A server at its thread limit must still be able to revoke a password, so it then read
the files itself, and still waited for the disk. The reader thread now starts with the server.

**Cost.** One idle thread.

**Tests.** In `test_stalled_output.py`: `test_shutdown_does_not_wait_for_the_file_of_a_reload` and
`test_sigterm_ends_a_start_that_waits_for_its_file` and `..._its_state`. All failed without the fix.
So did `test_stops_during_a_stalled_reload_without_a_new_thread` in `test_exhaustion.py`, with the first fix.
