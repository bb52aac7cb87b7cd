# L17: a tenant that did not evict forgot the order of its reads

Found by an independent tester (a model). After one read of all items and many of a hot set, a batch write or a reservation evicted 37 to 40% of the hot set.

**Cause.** Epochs passed only by filling and evicting, so all of those reads had the same epoch.

**Fix.** `RecencyMaintainer` starts an epoch, at most once a second, when 1/32 of the capacity has been used and the tenant has not evicted for 5 s. An entry has 7 bits for its epoch, so at a horizon
of 64 two sweeps renumber the ages by rank, to at most 32. The eviction policy does not see these epochs.

**That alone changed nothing.** The read of all items also made LRU's lifetime in the shadow table fall from 30 epochs to 1, while the reference lifetime stayed.
Every item that had been read got an offset of nearly the whole horizon, and was due in whichever segment was cleaned first. The reference now falls with such a collapse.
And the first pass after that read frees nothing, so the stall margin doubled past all deadlines at once. It now starts from the earliest deadline that was kept.

**Failed.** An epoch each second after any use. A few items and the writes of the next second then went to different open segments, and the first one stayed open
and local for another lap. Tests that demote a few items failed 6 times in 10.

**Rejected.** Halving all ages instead of ranking them: items that were read a few minutes ago would merge with those never read. Epochs by bytes read, without the second: a hot set
would run through them at the speed of its gets, and each first hit writes to the index.

**Cost.** In a tenant that does not evict, an item's first hit in each second writes its index entry, and the index is swept twice in about 32 s. Not measured.
Reads less than an eighth of their age apart are still not told apart.

**Test.** `CapacityTest.KeepsTheOrderOfReadsWhileNothingIsEvicted`.
