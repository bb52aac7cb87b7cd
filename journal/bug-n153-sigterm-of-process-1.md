# N153: process 1 of a container ignored a SIGTERM during its start

Found by an independent tester (a model).

**Symptom.** The signal was lost in 10 of 10 runs if it came while the configuration was read. It was a regression of N87's fix.

**Cause.** The start relied on the signal's default action, which the kernel does not apply to process 1.

**Fix.** The signals are blocked at once, and the start reads its configuration as a reload does.

**Test.** `test_sigterm_ends_a_start_that_waits_for_its_file` now requires the server's own exit code. With the fix reverted it fails, since the signal ends the process.
