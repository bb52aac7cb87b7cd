# n182: pipelined multi-gets of 4 to 16 KiB waited for the turn of long lines

Found by an independent tester (a model).

**Symptom.** Beside slow readers of long multi-gets, a client that pipelined two lines of 10 KB had no reply in 8 s. It was a
regression of n167's fix, and never released.

**Cause.** All unread bytes of the socket counted as part of the line, also those behind its end.

**Fix.** The server peeks at those bytes for a line feed. The same batches now take at most 4 ms.

**Test.** `EndpointTest.PipelinedShortLinesNeedNoTurn`, which hangs without the fix.
