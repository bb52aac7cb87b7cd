# H10: one slow reader of a long multi-get blocked other multi-gets

Found by an independent tester (a model): delays of 10 to 27 s, and a disconnection of the reader when it paused.

Cause: long lines took turns once a worker had three quarters of its own share of `max_buffered`. With 8 workers, one line of 8 MB exceeds that,
and its connection keeps the turn for as long as it holds the line.

Fix: turns begin at three quarters of the tenant's whole `max_buffered`, and waiters resume when other workers free memory. Releasing the turn
once the line is complete was rejected, since any number of slow readers could then hold 8 MB each. So lines still wait when about five of the
longest are being read slowly at once: that memory is then really in use.

Test: `EndpointTest.SlowReaderOfALongLineBlocksNoOtherLine`.
