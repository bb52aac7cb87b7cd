# n100: a lookahead buffered its pipeline although the close had arrived

Found by a tester (a model), as a regression of n40's fix. 60 clients each abandoned 2.4 MB at a paused server. Old values won in 30 of 45 trials.

**Cause.** Since the write rests during the lookahead, nothing looked for the close until the end of the stream had been read. So each lookahead copied its
whole pipeline, half of `max_buffered` ran out, and the remaining clients counted as open.

**Fix.** The lookahead checks for the close before each read, and leaves the rest in the kernel. The tester's script then gave 0 of 15.

**Cost.** One `poll` call for each read of a lookahead.

**Limit.** A lookahead without space still takes its client for open, as the manual says. Letting it wait for space was not tried.

**Test.** `EndpointTest.LookaheadBuffersNothingOnceTheCloseHasArrived`.
