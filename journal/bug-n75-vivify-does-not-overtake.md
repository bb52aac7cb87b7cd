# n75: an `mg N` that created the item did not overtake an abandoned set

Found by a tester (a model). B's `mg k N30` won the fill, and A's abandoned `set k old` was stored afterwards, in 6 of 6 trials.

**Cause.** Gets were never recorded in the write history.

**Fix.** One that is about to create the item is recorded like an `add`. The cache's callback was not used, since it also reports the touch of `mg N T` on a hit.

**Cost.** A second lookup for `mg N`, and a poll for each turn that has one.

**Test.** `AbandonedWriteTest.GetOvertakesASetOnlyIfItCreatesTheItem`.
