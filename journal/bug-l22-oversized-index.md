# L22: an oversized index displaced items that fitted the floor

Found by an independent tester (a model). After a scan, a cancelled reservation, two reloads or a drain, 3 to 8% of small items were evicted.

**Cause.** The index grew as soon as pages were free, with no new item, and counted a drain's replacement pages as free. For two epochs it then shrank
only from four times its need, and a quiet tenant has no epochs. The cleaner evicted meanwhile.

**Fix.** Free pages make it grow only while entries are added, and pages that replace others do not count. It shrinks from 1.15 times its need, or 1.06
during a release. `SpaceManager::defers_eviction` counts the blocks that a shrink will free as space, if they cover what is missing.

**Rejected.** Deferring every eviction during a shrink: a large release shrinks the index some twenty times, and would pause for each.

**Found on the way.** A resize step that took the last free slot reported that it was idle, so the cleaner did not see the shortage until a writer did.

**Test.** `CapacityTest.AnIndexThatGrewForFreePagesShrinksWhenTheyLeave`.

The tester's `index_stays_oversized.py` reserves memory for a tenant whose floor is its size and whose `max_remote` is 0, which is now refused (L28).
The script is at fault for its `ERROR`, and not the product: such a tenant holds no page beyond its size, so `reserve` exits with 1 and changes nothing. A copy that ignores the refusal lost none of
1,100,000 items. A copy with a floor of 63 MiB got its 256 MiB and lost nothing, and neither did the variants `reload` and `lender`.
