# n12: a large value that was still arriving bought no memory

Found by an independent tester (a model): 20 MB sent at 4 MB/s evicted about 3,000 other items beside 200 MiB of idle memory.

**Cause.** Growth was limited to the bytes of completed writes, to ignore the page that cleaning adds to the live bytes for a moment.

**Fix.** A rise of the live bytes beyond that page is growth too. Counting each chunk as stored would also have counted copies and promotions.

**Cost.** The first page of an upload is not seen. An abandoned upload buys pages, which are returned as idle.

**Test.** `FillRateEstimatorTest.AnUnfinishedUploadIsGrowthAndAPeakOfCleaningIsNot`.
