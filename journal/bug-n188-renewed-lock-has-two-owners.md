# n188: a lock that is renewed with `replace` gets two owners during a lender's pauses (open)

Found by an independent tester (a model). Behind twemproxy with two server connections, each owner of an `add` lock renewed it once with `replace`,
while a lender paused for 150 ms at a time. Two clients held the lock at once in 42 of 1,994 acquisitions, and in 36 of 1,251.
It is no recent regression (fc801fe: 69 of 2,045), but 898d004 had none in 1,821. Without pauses, or with a renewal by `touch` or `cas`, there were none.

**Cause.** The `replace` shares the date of its connection's backlog, which has waited for the lender. So the lock's earlier `add` or `delete` on the
other connection overtakes it. It gets `STORED`, its value expires at once, and the next `add` succeeds. A `set` takes the same path.

**No fix was tried.** It was found too late to test one. The server sees the same requests as from a client that has timed out, retried, and not closed yet
(bug-n141-late-close-large-write.md). Exempting `replace` would let such an abandoned value overwrite a newer one.

**Workaround.** Renew with `touch` or `cas`.

**Tests.** `WriteBehindALenderTest.LockHasOneOwnerAfterARenewalByReplace` is expected to fail. `LockHasOneOwnerAfterARenewalByTouch` is its control.
