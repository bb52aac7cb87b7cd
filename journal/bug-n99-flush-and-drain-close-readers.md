# n99: a flush followed by a drain closed slow readers

Found by an independent tester (a model). Six clients were slowly reading large borrowed values during a `flush_all`. A drain of the lender beside an idle one
then took its whole notice (12.7 s, against 2.1 s without the flush), and closed all six. No item was lost.

**Cause.** The fix of [L12](bug-l12-reader-disconnected.md) retains flushed segments for their readers, but the cleaner never moved them, so their pages stayed until
they were fenced. Before that fix, the flush itself closed those readers.

**Fix.** An evacuation also reads back retained segments, after the live ones and only while space is free. The cleaner copies the chunks that clients still use.
It first removes the chain's index entry, since a chain whose chunks are all in live segments would be an item again. The tester's drain takes 1.0 s and closes no reader.

A flush during a transfer or a cleaning also left the segment claimed, which would have kept its page from being released. The claim now ends with that work.

**Cost.** Flushed values that are being read take free space at another lender, as replaced ones do. Without free space they stay until they are fenced.

**Tests.** `LargeValueTest.FlushedValueLeavesARecalledPageWithItsReader`, which was the expected failure, and `FlushAtAnyStepOfAnEvacuation*`.
`AStalledReaderKeepsNoFlushedPageOfALender` now silences the network, so that the value cannot move.
