# L24: a fast refill after a flush evicted itself

Found by an independent tester (a model). After `flush_all` of 23 million counters, 17 to 21% of a refill with large values was lost.

**Cause.** The index kept a third of the tenant until its sweep and its shrink had ended, and the cleaner did not wait for them.

**Fix.** Those blocks count as pending space, as for L22.

**Cost.** A writer that has filled the rest of the tenant waits for the sweep, for at most 1 s at a time. After that one segment is evicted.

**Test.** `CapacityTest.AFastRefillAfterAFlushGetsTheSlotsOfTheIndex`.
