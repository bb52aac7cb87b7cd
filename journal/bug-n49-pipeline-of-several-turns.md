# n49: an abandoned pipeline that took several turns overwrote newer values

Found by CI.

**Symptom.** `test_pipeline_that_a_window_holds_back_keeps_its_date[congestion_window]` failed once in CI, and in 1 of 150
repeats: the 20 writes behind the first congestion window won. With 12 runs at a time on 4 cores, 18 of 250 failed.

**Cause.** Whether a read was a pipeline was decided at the end of the turn that read it, from the requests executed so far. A
worker that is preempted ends its turn after 1 ms, with fewer than eight. The rest of the pipeline then got a fresh date. The
first guess, that the kernel delivers the rest late, was wrong.

**Fix.** The decision counts the requests that have been decoded. The same 250 runs then had no failure. The first fix, which
repeated the decision after each turn, lost writes (n54).

**Test.** The same test.

## The remaining failures

At a load average of 55 to 105 on 32 cores, 2 of about 145,000 such trials still gave old values.

**Wrong guesses.** A race in the server: 13,000 trials with random delays around its system calls, or at random instructions, gave none. The timer of delayed
acknowledgments: 3,400 trials with pauses near 40 ms gave none.

**Cause.** If the pause lasts 4 to 12 ms, the client's kernel sends the rest and the close by itself, as a tail loss probe. A timer does that, and on a busy CPU
the packet's delivery is left to ksoftirqd. The server's acknowledgment then releases nothing, since the rest is already under way. Two plain sockets showed it without
memtide: in 17 of 13,700 trials the rest came up to 2.4 ms after the acknowledgment, and never with a pause under 4 ms. The probe and ksoftirqd are inferred from those times.
With such pauses and two busy processes on the client's CPU, the server gave old values in 44 of 10,636 trials, and in 0 of 8,577 on the client's own CPU.

**Not fixed in the server.** This is a network delay beyond the documented rule, the open case of bug-n40-round-trip-defeats-lookahead.md. No wait is long enough
for every such delay, and one after each pipeline that has queued for 4 ms would bring back n54's lost writes on a busy server.

**The test** assumed that loopback has no delay. Its case `congestion_window` now runs on one CPU with the server, where that holds. Its workload and assertion are unchanged.
