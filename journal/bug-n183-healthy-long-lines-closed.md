# n183: healthy clients were closed within a long multi-get on a busy link

Found by an independent tester (a model).

**Symptom.** Of 1,000 clients that sent lines of 150 KB over 1 Gbit/s, 9 to 14 were closed. So were most of 50 slow readers of
short lines. It was a regression of n166's fix, and never released.

**Cause.** The wait for the turn counted as the client's stall, and the client then had at most 20 ms to deliver more. A queue on
the link is longer. For a reader, the limit of 1 KiB applied to its replies, and 1 s is too short to see its reads.

**Fix.** Those parts of n166's fix are undone. The second starts with the last turn, and a waiting line closes no reader but the
owner of the turn. The tester's scripts then closed nobody.

**Failed.** Closing a reader with over 1 KiB of its line left after 6 s. Another tester showed that clients which read steadily at up
to 100 KB/s were still closed, since a large receive buffer reopens its window even less often.

**Test.** `EndpointTest.WaitingLineClosesNoSlowReader`, which fails without the fix. The undone rule has no test of its own.
