# N109: after a stall, a client's split requests kept the stall's date

Found by an independent tester (a model).

**Symptom.** The server paused for 30 ms during a set of 40 KB. The client then sent sets in two packets each, back to back, and
within a second a `set noreply` and a close. Another client had written that key meanwhile, and it was deleted in 10 of 35 trials.
The fix of N102 caused this.

**Cause.** For a second after a stall, each read that continued a request renewed the backlog's date.

**Fix.** The second ends at the third batch of under 8 requests, where a batch ends when the socket is empty and no request is pending. Held-back bytes are cut
into packets regardless of their requests. By estimate, 4 MB of them in packets of 1,448 bytes have 0.1 such batches at the worst mean request size, and three
once in 10,000 streams. The tester's script then lost 0 of 75 keys, against 7 of 25, and N102's gave no old value in 20 trials.

**Rejected.** Ending the second when the stalled backlog ends with a request, or at a reply: a window can end there by chance, and a half-closed client
takes replies. Counting all packets that end with a request: with requests of 16 bytes, every second one does.

**Limit.** The first two batches after the stall, and split batches of 8 or more requests, still pass the date on for 8 round trips each.

**Test.** `StallRecoveryTest.SplitRequestsStopExtendingTheBacklog`, which failed without the fix. It replaces an expected failure that demanded the first rejected rule.

That assertion cannot be restored. It read a stalled backlog that ends with a request, and then one split request, and required a new date. A receive window that ends with a request by chance, followed by held-back packets,
gives `InputArrival` the same calls, and a new date there lets an abandoned set overwrite its retry, as in N102. One of the two must lose, and a removed key is better than an old value. So the test requires the first two batches to
keep the date, and docs/guarantees.md says so.
