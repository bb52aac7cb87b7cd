# N144: fast overwrites evicted in a small tenant that was 92% to 93% full

Found by an independent tester (a model).

**Symptom.** A tenant of 16 MiB with 4,396 values of 3,500 bytes evicted about 750 under overwrites and `gat` from four connections. memcached evicted none. Nothing was lost at 90%, or with one connection.

**Causes.** The write pressure took space from items in two ways.

1. It doubled the threshold for compaction to 1/16. A segment holds 18 such records, so one with a single overwritten record was no longer compacted.
2. It raised the reserve from 1/512 to 1/64 of the slots, and the cleaner evicted to restore that.

**Fix.** A tenant that cannot demote applies both only if it evicts in any case: from 1/16 of the bytes that its clients write, and fully from 1/8. Refills of the items that the pressure
displaces are a smaller share, so the state ends with the overflow, which was the objection in L6. The larger reserve is still restored by compaction.

**Failed attempts.**

1. Double the threshold only while the tenant evicts or has free leased slots. 2 of 5 runs on real processes still evicted, probably because one eviction doubled it again.
2. Double it only while leased slots are free. Nothing was evicted, but every full tenant would copy twice as much under saturating overwrites.
3. The fix without its second part. One of 4 pipelined runs at 93% evicted 5 items, and one at 94% evicted 62.

**Cost.** Under saturating overwrites, a tenant whose items nearly fill it, or exceed it by a few percent, copies up to 31 bytes for each overwritten one instead of 15. Side by side on a busy machine, the tester's case ran 7% to 13%
fewer requests. A tenant of 256 MiB ran within 5% of its earlier rate at 85%, 105% and 150% full, in one run each. At 105% its longest batch of 64 sets took 227 ms instead of 163.
A tester (a model) measured 13% to 29% fewer overwrites in tenants that overflow by 2% to 8%, and no batch that waited over 50 ms.

**Limit.** A tenant with usable leased pages keeps both doubled thresholds, since it demotes and buys pages for that garbage.

**Tests.** `CapacityTest.WritePressureStartsNoEvictionInANearlyFullTenant` fails without either part, and `RefillsAfterAnOverflowDoNotSustainEviction` without the first.
