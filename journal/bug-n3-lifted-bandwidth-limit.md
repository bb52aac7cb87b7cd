# n3: transfers stayed stopped after a reload removed a low max_bandwidth

Found by an independent tester (a model): after `1KiB/s` was corrected, a tenant evicted a quarter of its items beside idle memory.

**Cause.** Each link, and the sum over all links, kept the time at which its last chunk was paid for at the old rate: up to 512 s ahead.

**Fix.** A charge records its rate, and is void once the setting differs. A waiting link looks again every 5 ms.

**Cost.** 200 wake-ups a second for each link that waits for bandwidth. Each change of the limit forgives one chunk for each link.

**Test.** `PageIoTest.HigherMaxBandwidthEndsTheWaitUnderALowOne`. The tester's script lost 0 of 34,552 items, against 9,328 or more.
