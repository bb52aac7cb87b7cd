# N155: a refused retry left the value of the set that had timed out

Found by an independent tester (a model).

**Symptom.** The network delayed a large set until its retry had begun. The retry stalled and got `NOT_STORED`, and the key then
had the old value, in 10 of 10 trials. It was a regression of N145's fix.

**Cause.** A refused set left the value of a set that had begun later. That order is the server's, and not the client's.

**Fix.** A refused set always removes its key. Alone, that brought N145 back: after a stampede the key was absent in 11 of 15
rounds. So active uploads are no longer discarded at all, which undoes that part of N125's fix and widens N147.

**Test.** `ConcurrentUploadTest.RefusedSetRemovesTheValueOfASetThatBeganLater`. With the fix reverted it fails, since the key keeps
the delayed value, and so does `EverySetOfOneKeyIsStoredInReverseOrder`. The test for an earlier set now stalls its uploads to get them refused, and has the same assertions.
