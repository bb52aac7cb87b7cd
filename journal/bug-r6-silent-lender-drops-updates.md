# R6: a silent lender dropped new TTLs, and `md I` deleted its item

Found by an independent tester (a model). After `gat 1` at a paused lender, the item was returned 3 s later.

**Cause.** A record's expiry and flags exist only in its bytes at the lender.

**Fix.** `DeferredUpdates` keeps the combined effect of `touch`, `gat`, `mg T`, `md I` and `md x` under the record's log position
and the full key. A position is never reused, so writes and flushes need no code. Lookups apply the update to the record that
they have read, and the cleaner writes it into the copy; a version check under the key's lock repeats a copy that an update has
overtaken. A chain's fields are at home already, and change directly.

Erasing an update when its item is replaced looked tidy, but a get that holds no lock could then return the record without it.
So updates stay until the table is full and their segment is gone.

**Cost.** Up to 4 MiB or 1/128 of the tenant's size, only during and after outages. A remote hit reads one more counter. The
history checker now requires that a missing `gat` has applied its TTL.

**Tests.** `LenderOutageTest.NewExpiries*`, `TouchDoesNotRevive*`, `UpdatesCarry*`, `MetaInvalidations*`, `DeferredUpdateTest.*`.
