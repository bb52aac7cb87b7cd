# N110: lookaheads beside a full write history closed healthy connections

Found by an independent tester (a model).

**Symptom.** With a full write history and 13 overtaken pipelines of 2.4 MB, clients that paused within a set were closed. The fix
of N101 caused this.

**Cause.** Lookaheads may take half of `max_buffered`, but the tenant counted as full beyond what the history leaves, which is
7/32.

**Fix.** A tenant is not full within half of `max_buffered`. Lookaheads that use up their half can still exceed it by a read each,
and the memory of N105 grows accordingly.

**Test.** `EndpointTest.FullWriteHistoryClosesNoConnectionWithinHalfOfMaxBuffered`
