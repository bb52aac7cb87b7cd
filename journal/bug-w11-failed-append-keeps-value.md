# W11: an append that failed left the old value readable

Found by an independent tester (a model): a few of the appends that got `SERVER_ERROR out of memory` were followed by a hit.

**Cause.** The failure looks the key up again to remove it. If the record had been uploaded since the first lookup, the state
was `kNeedsRead`, and `remove_entries` removed unread entries only in two other states.

**Fix.** It removes them in every state but `kAbsent`. The failure itself is now rare, and no longer an error: see L7 and R4.

**Test.** `LargeValueTest.AWriteWhoseUploadIsEvictedIsRefusedAndRemovesTheOldValue` covers the removal. The race needs an upload to
end between two lookups of one call, which the single-threaded harness cannot arrange; the tester's script shows it on
real processes.
