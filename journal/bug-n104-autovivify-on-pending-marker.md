# n104: an `mg N` that hit the fill marker overtook a write

Found by a tester (a model). A closed client's waiting `set noreply` deleted its key in 10 of 10 trials, after an `mg N` had returned `\0pending`.

**Cause.** `CacheAccess::would_miss` takes the marker for a miss, for the sake of `miss_wait`. It also decides whether an `mg N` creates its item.

**Fix.** For a get that may create the item, the marker is a hit. The tester's script then lost 0 of 10.

**Test.** `AbandonedWriteTest.AutovivifyThatHitsThePendingMarkerOvertakesNothing`.
