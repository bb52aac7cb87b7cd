# B16: rare expired items stayed for as long as their neighbors

Found by an independent tester (a model). 1% of the items expired among others with a TTL of an hour, and were still counted 8 s later.

**Cause.** A segment's next scan was at the time by which 1/64 of it had expired, however late that was.

**Fix.** The scan lists the records that expire before the next one, in at most a thousandth of the segment's size. The inspection removes them on time, with one lookup each.

**Rejected.** A scan at each earliest expiry: with varied TTLs it would read all memory every second.

**Test.** `ExpiryTest.RareItemsExpireOnTimeAmongLongLivedOnes`.
