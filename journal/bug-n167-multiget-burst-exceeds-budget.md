# n167: a burst of long multi-gets took twice the memory budget (open in part)

Found by an independent tester (a model).

**Symptom.** 12,000 connections each sent one complete `get` of 37 KB. A server whose budget is 153 MiB peaked at 321 MiB, and
aborted under `ulimit -v`. Release 0.2.0 does the same.

**Cause.** A line counted as long only once 16 KiB of it were read, so each connection waited for its turn with about 20 KiB.

**Fix.** A line of 4 KiB counts as long if the socket has the rest of 16 KiB, so it waits with that rest in the kernel. The same
case peaked at 158 and 178 MiB, and did not abort under a limit of 320 MiB.

**Open.** Each connection of a burst still buffers 4 KiB, or up to 16 KiB of a line that arrives in pieces. Leaving whole lines in
the kernel needs another way to read requests, and was not attempted.

**Test.** `EndpointTest.LinesThatWaitForTheirTurnStayInTheKernel`, which fails without the fix.
`test_burst_of_multigets_stays_within_the_budget` is expected to fail.
