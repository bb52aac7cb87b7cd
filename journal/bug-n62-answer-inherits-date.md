# n62: a write that answered a pipeline's reply got the pipeline's date

Found by a tester (a model) as 4 refused half-closed writes in 3.5 million operations, with no competing write. A developer (a model) then
repeated it: A reads 12 replies, B's `set k` is answered, and A sends `set k noreply` and closes. The key was absent in up to 249 of 3,000 trials.

**Causes.**

- The server looked for a pipeline's held-back bytes after it had sent the reply. A reply wakes the client, which can preempt the worker, so the
  bytes were often the client's next requests.
- A poll can report bytes that the worker reads at the same time. The worker dropped such a report only if the socket was still empty at the end of its
  turn. That probably lost the 3 of 3,000 writes that followed a batch too short to be a pipeline.

**Fix.** The server acknowledges a pipeline and looks before it replies. It does so only if the pipeline came in 5 or more segments, since fewer
fill no congestion window. And bytes that follow a read that emptied the socket are later than every poll that had started by then. The same
trials then lost none of 12,000.

**Failed attempts.** Looking after the reply if no poll had run since the pipeline's arrival still lost 10%, when B wrote after A's reply. A separate
acknowledgment for every pipeline raised the server's CPU time for a multi-get of 16 keys from 20 to 30 µs.

**Cost.** One `getsockopt` for each pipeline: 21.7 to 22.9 µs became 22.7 to 24.2 µs for that multi-get, on a busy machine. A pipeline of 5 or more
segments also costs one packet. Bytes that follow 32 KiB within 8 round trips still keep their date (n36).

**Tests.** `InputArrivalTest.*`.
