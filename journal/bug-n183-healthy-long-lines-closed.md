# n183: healthy clients were closed within a long multi-get on a busy link

Found by an independent tester (a model).

**Symptom.** Of 1,000 clients that sent lines of 150 KB over 1 Gbit/s, 9 to 14 were closed. So were most of 50 slow readers of
short lines. It was a regression of n166's fix, and never released.

**Cause.** The wait for the turn counted as the client's stall, and the client then had at most 20 ms to deliver more. A queue on
the link is longer. For a reader, the limit of 1 KiB applied to its replies, and 1 s is too short to see its reads.

**Fix.** That part of n166's fix is undone: the second starts with the last turn. A reader is closed only with over 1 KiB of its
line left, and after 6 s. The tester's scripts then closed nobody.

**Test.** `EndpointTest.WaitingLineClosesNoSlowReader`, which fails without the fix. The undone rule has no test of its own.
