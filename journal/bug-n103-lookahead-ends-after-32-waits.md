# n103: the lookahead ended after 32 waits, also after a stall

Found by a tester (a model). A client abandoned 3 MB at a paused server. At 200 or 500 Mbit/s, old values won in 20 of 20 trials.

**Cause.** Each wait that brought 8 KiB counted towards a limit of 32. A trickling sender had the whole second, and a steady one about 32 ms.

**Fix.** Waits within the second after a stall are not counted. That second and the 8 MiB bound them. The tester's script then gave 0 of 15.

**Cost.** After a stall, an overtaken write of a client that keeps streaming waits for up to 8 MiB of the stream.

**Test.** `EndpointTest.LookaheadAfterAStallFollowsASteadySender`.
