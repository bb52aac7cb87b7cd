# n80: a tenant that had been full evicted beside its new pages

Found by a developer (a model), from a reviewer's lead about `has_exceeded_refill_wait`.

**Cause.** A tenant counted as full for 1 s after it had evicted a remote segment, and the budget for the waits of refills recovered only slowly. In that time its writers evicted instead of waiting for an upload,
however many pages it had leased since.

**Fix.** It is not full while it has more free leased slots than its read-backs can have made, and the budget applies only while it is full.

**Cost.** Refills wait for uploads until the new pages are filled. H4's script had slowest gets of 74, 166, 341 and 793 ms with the fix, and 165, 173 and 481 ms without, on an overloaded machine.

**Test.** `LaggingLenderTest.ATenantThatWasFullWaitsForItsNewPages`.
