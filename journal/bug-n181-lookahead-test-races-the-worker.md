# n181: a test of the lookahead failed on a busy machine

Found by a developer (a model), in a run of `.ci/run`.

**Symptom.** `EndpointTest.LookaheadAfterAStallFollowsASteadySender` read the old value once, under ASan, with about 50 runnable
threads on 18 CPUs.

**Cause.** The test stands in for a receive window: it sends further parts of a backlog 3 ms after it ends the stall. If the
worker was later than that, its first read included a new part. The kernel reports only the arrival of the last bytes, so the
server saw no stall, and the 3 ms between parts were a close that the network delays (n40). A sleep of 7 ms in the worker gave
that in 10 of 10 runs.

**Fix.** The test sends the parts once the server has read, as a window would release them. Its workload and assertion are the
same. With the sleep, it then passed 10 of 10 runs.

**Rejected.** Dating a stall by the connection's first epoll event would cover this case for a lender's wait, but not for a paused
server, and would raise doubt on any busy worker. The server is unchanged, and n40 stays open.

**Test.** The same.
