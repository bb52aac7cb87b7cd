# n37: closing loaders lost a quarter of 4.8 million distinct keys

Found by a tester (a model), in the fix of L1: 24 loaders of 200,000 keys each. The release before lost 1,509.

Cause: at its memory limit the history dropped entries, and then refused every write that was as old, so the loss began all at once at 3.6 million keys.

Fix: half of that memory now goes to Bloom filters that take the entries beyond 1.8 million. With the default `max_buffered` the computed share of
false conflicts is 10^-8 at 5 million keys, 10^-4 at 11 million and 1% at 21 million. The tester's script loses none. Advancing a stream's date sooner
was rejected, since its bytes may really have waited in the client's kernel for that long.

Cost: a filter does not know the writer or the time, so a closed connection's second write of a key that is in it counts as overtaken.

Test: `WriteHistoryTest.KeepsEveryKeyForAPendingRequest`.
