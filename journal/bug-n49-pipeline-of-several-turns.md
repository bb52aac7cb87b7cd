# n49: an abandoned pipeline that took several turns overwrote newer values

Found by CI.

**Symptom.** `test_pipeline_that_a_window_holds_back_keeps_its_date[congestion_window]` failed once in CI, and in 1 of 150
repeats: the 20 writes behind the first congestion window won. With 12 runs at a time on 4 cores, 18 of 250 failed.

**Cause.** Whether a read was a pipeline was decided at the end of the turn that read it, from the requests executed so far. A
worker that is preempted ends its turn after 1 ms, with fewer than eight. The rest of the pipeline then got a fresh date. The
first guess, that the kernel delivers the rest late, was wrong.

**Fix.** The decision counts the requests that have been decoded. The same 250 runs then had no failure. The first fix, which
repeated the decision after each turn, lost writes (n54).

**Test.** The same test, unchanged.

**What remains.** At a load average of 55 to 105 on 32 cores, 2 of about 145,000 such trials still gave old values after the fixes of n62 and n76, and none of
about 143,000 before n54's. The cause was not traced. The test needs the client's kernel to deliver the rest within the server's acknowledgment, and a later
delivery is the open case of bug-n40-round-trip-defeats-lookahead.md.
