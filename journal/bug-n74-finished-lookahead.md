# n74: one lookahead vouched for every later write of its input

Found by a tester (a model). A's first write was overtaken, and the lookahead found A open. A's next request then waited for a paused lender, while A
sent 1 MB more and closed. A's remaining `set k old` overwrote B's newer value in 10 of 10 trials.

**Cause.** The verdict lasted until the buffered input had been executed, however long that took.

**Fix.** It lasts only while fewer than 32 KiB wait in the socket, since the close is then visible. Otherwise the lookahead starts again. The tester's two
scripts then gave 0 of 10 each.

**Limit.** All lookaheads of one input share the 8 MiB and the 32 waits. Without that, a stream's input would never be used up, and its date would never advance.

**Test.** `EndpointTest.LookaheadForOneWriteVouchesForNoLaterOne`.
