# n187: one client that did not read its replies kept the long lines' turn

Found by an independent tester (a model).

**Symptom.** With three quarters of `max_buffered` in use, one client pipelined long multi-gets and read at 50 KB/s. Another
client's long line had no reply in 30 s. It was a regression of n167's fix, and never released.

**Cause.** A connection kept the turn for a line whose rest was in the kernel, also while its full socket kept it from running.
With so small a buffer, the rule that closes a stalled owner did not apply.

**Fix.** Such a connection leaves the turn, which closes nobody.

**Test.** `EndpointTest.ClientThatReadsNothingLeavesTheTurnOfItsNextLine`, which hangs without the fix.
