# n99: a flush followed by a drain closes slow readers (open)

Found by an independent tester (a model). Six clients were slowly reading large borrowed values during a `flush_all`. A drain of the lender beside an idle one
then took its whole notice (12.7 s, against 2.1 s without the flush), and closed all six. No item was lost.

**Cause.** The fix of [L12](bug-l12-reader-disconnected.md) retains flushed segments for their readers, but the cleaner never moves them, so their pages stay until
they are fenced. Before that fix, the flush itself closed those readers.

**Not attempted.** The cleaner would have to read back flushed segments and move only their referenced chunks. There was no time to build and test that.

**Test, expected to fail.** `LargeValueTest.FlushedValueLeavesARecalledPageWithItsReader`.
