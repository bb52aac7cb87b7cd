# H13: an append read a large borrowed value 15 to 60 times

Found by an independent tester (a model): one append could take 10 s.

**Cause.** Each attempt required all of the value's remote chunks at once. An attempt that waited for space lost them to the
limit on buffers, and started its reads again.

**Fix.** An append or prepend needs only the chunk at its copy's position, and reads 512 KiB ahead. The copy survives a wait, so a
lost read costs at most that much. The connection also no longer holds the whole value in memory.

The first version failed the tester's script in another way: the value was the tenant's oldest, and was evicted for the space of
its own copy. An append now counts as a use from its first attempt.

**Test.** `LargeValueTest.AnAppendThatLosesItsReadsAtEachWaitKeepsItsProgress`.
