# N176 (open): repeated lender stalls of under 200 ms evict and invalidate items

Found by an independent tester (a model). The only lender was stopped for 120 ms and ran for 20 ms, repeatedly for 5 s, as under a CPU quota. One connection sent 1,000 `append`s a second to a tenant of 16 MiB
with 60 MB of items and a reservation of 300 MiB. It evicted 800 to 1,700 items and invalidated up to 214, mostly with no request above 200 ms. At 120 / 120 ms it lost nothing. 898d004 lost nothing, but
its requests waited up to 422 ms. No value was wrong.

**Causes**, each seen in a traced build.

1. `update_writer_wait` detects a new suspicion by a rise in the count of suspect lenders. If no maintenance step runs while the lender is usable, several suspicions count as one, and writers evict without
   waiting. In the trace, every eviction came after a wait of at most 1 ms, and with a suspicion's supposed age of 421 to 1,008 ms. The log's suspicions mostly last 90 or 220 ms.
2. A suspicion ends about 10 to 20 ms after the lender's first late reply, so it often lasts into the next stall. The [five concurrent probes](bug-n136-stalled-handshake-blocks-probes.md) finish their handshakes
   late, at about the same time.
3. `RemoteItems::wait_time_` is renewed only when the connection has no input, or 50 ms after a wait ([n38](bug-n38-brief-pauses-delete-counters.md)). At 75 / 25 ms and 8,000 requests a second, one connection was charged 77, 149
   and 204 ms for three stalls. Requests that were sent after those stalls then invalidate their keys at a suspect lender, although it answers.

**Attempts**, at 120 / 20 ms on a busy machine. None was kept.

| Version | Evicted | Invalidated | Longest request (ms) |
| --- | --- | --- | --- |
| Unchanged | 1,261, 1,312, 1,235, 1,249 | 0, 197, 0, 0 | 128, 202, 141, 168 |
| A: each `Lender` counts its suspicions, and a new one restarts the writers' 200 ms | 0, 256, 288, 0 | 0, 170, 0, 67 | 218, 281, 307, 217 |
| B: no probe beside a connected one | 32, 416, 192 | 0, 0, 0 | 133, 128, 130 |
| A and B | 0, 0, 0, 0 | 0, 0, 0, 0 | 126, 126, 130, 127 |

- A breaks the bound of 200 ms in all. By the code, an `append` waits for its read in one stall and for a slot in the next, and the two waits have separate limits. Long waits make clients fail over and read old values.
- B undoes the fix of n136, without which 10% packet loss deleted about 5,000 of 60,000 counters.
- A and B together still failed at 150 / 5 ms: 154 to 178 keys were invalidated, and a request took up to 250 ms.

**Not built.**

- Ending a suspicion at a timely reply on an existing link. A lender that accepts no new connection would then alternate between suspect and usable, which restarts the count towards `LenderEvent::kBlocked`.
- Limiting a request's charged wait to its age. The server cannot date requests that flow control holds in the client's socket, so a long pipeline could wait for each stall. The same value also
  decides which writes count as possibly timed out (`Session::has_waited_for_lender`), which prevents stale values.

A fix needs one limit for a request's waits for reads and for slots. A could then be tried again.

**Tests.** `LaggingLenderTest.RepeatedShortSuspicionsEvictNothing` (cause 1; with A it evicts nothing) and `RepeatedStallTest.AppendThatHasNotWaitedKeepsItsKey` (cause 3) are expected to fail. Each has a control
that loses nothing. Cause 2 depends on CPU time and has no test.
