# N87: a shutdown waited for a reload's read of a stalled disk

Found by an independent tester (a model).

**Symptom.** While a reload read a FIFO that stood in for a stalled disk, SIGTERM had no effect for 20 s. It is a sibling of N52.

**Cause.** SIGHUP read the configuration, key and password files on the signal thread, and the exit joined the thread of `memtide reload`.

**Fix.** The files are read on a thread that a stop signal abandons, as N52's lookups are. That was first rejected, because a server at
its thread limit could no longer revoke a password. Such a server now reads them itself, and only it still waits for the disk. A start
blocks SIGTERM only after it has read these files. It reads the state and usage files on such a thread too.

**Cost.** A thread for the duration of each reload.

**Tests.** In `test_stalled_output.py`: `test_shutdown_does_not_wait_for_the_file_of_a_reload` and
`test_sigterm_ends_a_start_that_waits_for_its_file` and `..._its_state`. All failed without the fix.
