# L117: expired items stayed, and live ones were evicted for them

Found by an independent tester (a model).

**Causes and fixes.** A remote segment was scanned again once 1/64 of its records had expired, so a few large ones among many small ones stayed. Now 1/64 of its bytes suffice too.
A local scan skipped each record whose expiry preceded the last scan, but `touch KEY -1` sets such an expiry in place. The scan now starts from the expiry that scheduled it, if that is earlier.

**What remains.** Expired remote items wait while they are under 1/64 of both a segment's records and its bytes. A local segment lists those.
A list for each remote segment would take up to 1/1000 of the borrowed memory from the heap, and a scan at each expiry would read every directory once a second.

**Cost.** At most 64 further scans in a remote segment's life.

**Tests.** `ExpiryTest.ItemsThatATouchHasExpired*` and `FewLargeRemoteItems*`. `RareSmallRemoteItems*` is the expected failure.
