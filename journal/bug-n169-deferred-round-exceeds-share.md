# n169: multi-gets of borrowed items buffered four times `max_buffered`

Found by an independent tester (a model).

**Symptom.** 1,500 connections each sent two gets of 1,000 borrowed keys. The server buffered up to 269 MiB with a limit of 64,
and aborted under `ulimit -v`. Release 0.2.0 does the same.

**Cause.** A round of remote reads that had queued for a share of 32 KiB was sized again in its next turn, at up to 2.5 MiB, and
was read on the old share.

**Fix.** A deferred round is no larger than the share that it waited for. The same case buffered at most 49 MiB, and did not abort
in 3 runs under the same limit. Queuing again for the larger size was rejected, since a round could then wait many times.

With 8 workers the process still peaked at 166 to 203 MiB, against a budget of 153, and with 2 workers at 121. That rest was not
traced; the workers' malloc arenas are a guess. The README lists it with n167.

**Test.** `RemoteRoundTest.DeferredRoundStaysWithinItsShare`, which fails without the fix.
