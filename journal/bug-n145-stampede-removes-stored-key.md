# N145: simultaneous writes of one large key ended with the key absent

Found by an independent tester (a model), as a regression of N125's fix. After 60 clients had stored 1 MB under one key of a full tenant of 64 MiB, the key was absent in 4 rounds of 5. Appends did the same.

**Cause.** The shortest uploads of a key were discarded. They finish last, and their refusal removed the value that another had just stored. Operands of appends counted as duplicates too.

**Fix.** The key's active set that began last is not discarded, and a refused set leaves the key alone if a set that began later has been stored. Active or complete uploads of `append`, `prepend` and `replace` are not discarded.

**Rejected.** `STORED` for a discarded set if the item's CAS token is newer than its start. An append also takes a new token, and a set that had timed out could outlive its acknowledged retry.

**Failed.** Treating `replace` like `set`: the first refusal removed the key, so that all others failed (absent in 3 rounds of 5).

**Limits.** Discarded sets still get `NOT_STORED`, and the key can miss until the last one to begin is stored. Each shard lock retains one key's latest start, so a large set of another key in between brings the removal back. See also N147.

**Tests.** `ConcurrentUploadTest.KeyIsPresent*` and `EveryAppendToOneKeyIsStored` failed without the fix. `EveryReplaceOfOneKeyIsStored` was added afterwards, and `RefusedSetRemovesTheValueOfASetThatBeganEarlier` guards against the rejected fix.

**Replaced.** Leaving a later set's value gave an old value (N155). No active upload is discarded any more, so every simultaneous set is stored.
`EverySetOfOneKeyIsStoredInReverseOrder` replaces `KeyIsPresentIfSetsFinishInReverseOrder`.
