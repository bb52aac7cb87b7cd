# H1: slow readers of compressed values exceeded the memory budget

**Found by** an independent tester (a model). 2,000 slow readers of 250 KB values took 416 MiB against a budget of 153, and most were
disconnected. Under `ulimit -v` the server aborted.

**Cause.** A plain chain is sent from the log as the socket takes it, but the unsent part of a decompressed value was copied to the connection.

**Fix.** If a decompressed value above 64 KiB exceeds what the turn may copy, the connection keeps only its stored form, as a reference
to its chain or a copy of its record, and decompresses it again for each part. Such values use no dictionary, so nothing else has to stay.
While memory is plentiful the copy remains, since it needs no second read of a borrowed value. An earlier, unreleased attempt also stored
every such frame above 4 KiB as a chain; that changes the layout of ordinary values, and was left out. The same readers now peak at 97 MiB,
and none is disconnected.

**Cost.** Under memory pressure, one decompression for each refill of a slow reader's socket.

**Tests.** `CompressedReplyTest.*`.
