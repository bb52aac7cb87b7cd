# n173: slow readers of values of 8 to 64 KiB held 1 MB each (open in part)

Found by an independent tester (a model).

**Symptom.** 500 clients that each read a multi-get of 3 MB at 200 KB/s had 408 MiB buffered, with a limit of 64. 1,000 aborted a
server under `ulimit -v`. Behind a link of 1 Gbit/s, 70 of 300 pymemcache clients were disconnected. It is a sibling of H1, and
release 0.2.0 has it too.

**Cause.** Replies refer to such values in the cache, so each group of requests is sent at its end, and the connection copies what
the socket refuses. The limit on a turn's replies counted only those that were not yet handed over, so the next groups ran
although the socket was full.

**Fix.** A turn ends with the first send that leaves bytes over. The 500 clients then had 42 MiB buffered, and the 1,000 had 24
MiB and no abort.

**Open.** A reader of a compressed value of up to 64 KiB keeps its unsent rest, about 30 KB on average. 6,000 of them had 140 to 160 MiB
buffered. Sending such values in pieces, as larger ones are, would decompress them in each turn, and was not tried.
`test_slow_readers_of_compressed_values_stay_within_the_budget` is expected to fail.

**Test.** `EndpointTest.SlowReadersOfMediumValuesStayWithinTheBound`, which fails without the fix.
