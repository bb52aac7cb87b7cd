# L12: a reader is disconnected within a large value (partly open)

Found by an independent tester (a model), with three triggers.

| Trigger | Cause | State |
| --- | --- | --- |
| A lender pauses for 2 s | The reply gave up after the mutations' wait | Fixed. It waits for as long as the lease lasts: `LenderOutageTest.ReplyThatHasBegunWaitsForTheLender`. |
| `flush_all` | Only local segments are retained for readers | Open for chunks at a lender |
| Other clients' writes | Stalled readers may keep a quarter of the local pages | Open |

The flush needs remote segments to be retained by their `chain_ids`, and reads that accept a flushed segment. There was no time to
build and test that. For the writes, memcached keeps every value that is being read and fails sets instead. A larger share would
pass the tester's script (four readers of 20 MiB in 256 MiB) and only move the limit, at the cost of live items, so it was not raised.

**Test, expected to fail.** `LargeValueTest.AReplyOfABorrowedValueOutlastsAFlush`.
