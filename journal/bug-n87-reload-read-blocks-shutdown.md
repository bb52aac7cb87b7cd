# N87: a shutdown waits for a reload's read of a stalled disk (open)

Found by an independent tester (a model).

**Symptom.** While a reload read a FIFO that stood in for a stalled disk, SIGTERM had no effect for 20 s. It is a sibling of N52.

**Cause.** SIGHUP reads the configuration, key and password files on the signal thread.

**Fix.** None. N52's abandoned thread would do, but every reload would then need a new thread, and a server at its thread limit
could no longer revoke a password.

**Test.** `test_stalled_output.py::test_shutdown_does_not_wait_for_the_file_of_a_reload`, expected to fail.
