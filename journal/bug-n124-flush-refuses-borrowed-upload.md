# n124: a flush during a large `add` in a borrower refused it

Found by an independent tester (a model). Half of a value of 200 KB had moved to a healthy lender when another client sent `flush_all`. The `add` was answered
`NOT_STORED` although the key was absent. A `set` was answered `STORED`, and was absent.

**Cause.** A flushed remote segment stayed only for a chain with a recent read, and the copy of an upload looked only for live segments.

**Fix.** The progress of an upload counts as a read, and the copy reads flushed segments too. All six commands of the tester's script store their value.

**Cost.** An active upload keeps its flushed segments as a reader does: until items need the space, or it has stalled for 60 s. After that the command is still refused.

**Test.** `LargeValueTest.AnUploadWithBorrowedChunksOutlastsAFlush`, which fails without the fix. `ASetWhoseUploadAFlushDestroys*` now lets its writer stall first.
