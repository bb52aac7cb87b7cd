# H104: readers behind a proxy missed most items for as long as they ran

Found by an independent tester (a model): 300 readers behind twemproxy, started 3 ms apart.

**Cause.** Their start is a growing backlog. Each shed then extended the overload, and a closed loop stays late however much is shed.

**Fix.** The extension is deleted. An overload lasts 20 read timeouts, and then the backlog has to grow again. For the next 20, one new peak suffices instead of five, so a real overload queues little longer.
The script missed 74% to 75% of its gets in three runs before, and none in four after.

**Cost.** The start itself is still shed, since it cannot be told from an overload. A client that fills nothing, and reaches its own limit before the new peak, is no longer shed: that is the known issue of such clients.
Simulated, `large_hits.toml` at 100 Mbit/s has no failed get, and a p99 of 89, 133 and 95 ms against 102, 141 and 127. I did not rerun the main job.

**Test.** `OverloadTest.APipelineThatHasGrownToItsBoundGetsItsHitsAgain`.
