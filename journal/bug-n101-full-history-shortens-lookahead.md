# n101: a full write history shortened the lookahead

Found by a tester (a model), as a regression of n63's fix. With a full history, 12 clients abandoned 2.4 MB each, and old values won in 8 of 8 trials.

**Cause.** Lookaheads had three quarters of what the history leaves, which is 10.5 MiB by default, and not the documented 32 MiB.

**Fix.** They have half of `max_buffered` again. The tester's script then gave 0 of 10.

**Cost.** A full history and lookaheads together can take 41/32 of `max_buffered` (n105). A right answer ranks above the budget.

**Test.** `EndpointTest.FullWriteHistoryDoesNotShortenTheLookahead`.
