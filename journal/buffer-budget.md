# One buffer budget, and long lines that are executed as they arrive

## Problem

Five classes divided `max_buffered`, and four rules closed clients. Most of that served retrieval lines, which were buffered whole, up to 8 MiB, and took turns once memory was
short. One slow client could keep the turn. Bursts of lines, and slow readers of compressed values, exceeded the budget.

## Decisions

- **Only lines over 8 KiB are executed as they arrive.** Shorter ones, which are nearly all, are still checked first, so their errors do not change. The `END` of a long line is
  a request of its own: the scans ahead of execution count requests, and that count must not depend on how the stream was split.
- **The rest of a line is still buffered if its replies block.** Most clients read nothing until they have sent their line, so streaming alone deadlocks them.
- **Small requests never wait for memory.** Reserving before every read was the plan, but stalled clients would then stall healthy ones for the 1 s until they are closed.
  Scarce memory makes turns small instead, and such a turn now executes all that it has read. Only what cannot be divided waits.
- **A long reply waits only for unsent replies.** If it waited for all memory, the waiters' own input could fill the budget, and no stalled client would be left to close.
  The size of a decompressed value is known only after the get, so the get runs again, and counts as two hits.
- **Remote reads have a pool for each worker and level,** as before. I first gave the tenant 4 MiB for each level, so that a large multi-get would fit. With 14 workers and
  768 connections, that halved the remote hits from 3.2-3.6 to 1.5-1.7 million a second (measured). With per-worker pools, 6 workers and 384 connections reach 538,000 to 552,000, against 529,000 to 573,000 at 29aa4e5. A connection that exceeds its pool now moves to the tenant's pool of large reads.
- **No `RequestHandler`.** `Session` would be its only implementation until a tenant can be forwarded.

A wrong guess: that a client is blocked only if 16 KiB are unread. On loopback, a window stayed closed with 10 KB left of a packet that had been read in part.

The front end did not shrink. Without streams, TLS and access control it grew by about 450 lines: 130 for superseding sets, and the rest for prefetching and for the classes of
`Session`'s parts, which outweigh the turns of long lines and the old windows.

## Tests that were replaced

| Before | Now |
| --- | --- |
| `RemoteWindowTest`, `LargeReadBudgetTest` | `BufferBudgetTest`, with the same orders of grants |
| `DeferredRoundStaysWithinItsShare` | `DeferredRoundStaysWithinItsReservation`, on a real budget |
| `LongLinesTakeTurns*`, `LinesThatWaitForTheirTurn*`, `PipelinedShortLinesNeedNoTurn` | `StalledLongLinesHoldNoMemoryAndDelayNoOtherLine`: 400 KiB instead of 6 MiB, and nobody is closed |
| `WaitingLineClosesAllStalledLines`, `WaitingLineClosesNoSlowReader` | `StalledClientsAreClosedOnlyWhileAnotherWaitsForMemory` |
| `OverlongRetrievalLineEndsTheSession`, `KeyCountIsLimited` | `LongLineTest`. Both limits are gone. |
| `StalledShortLinesStayWithinTheBound`: 400 lines of 15 KB | 750 of 8 KB, the longest that are buffered |
| `LargeRemoteReadsShareAWindow*` at the default `max_buffered` | The same bound at 16 MiB, since a multi-get may now take 4 MiB |
| Four expected failures of `test_memory_budget.py` | They pass unchanged |
| Its burst of multi-gets, which was expected to fail | The burst adds 1.5 MB, and must stay within `max_buffered`. Its 6,000 idle connections take 15 MB, which leaves the total within 1% of the budget, so that check is still expected to fail. |
