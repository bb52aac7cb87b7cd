# W114: warming took the source's recache tokens

Found by an independent tester (a model). After `md KEY I` at the source, a migration and the way back, no client got the flag `W` for any of 100 stale keys, so none refreshed them.

**Cause.** Every `mg` of a stale item wins its token, and the copy's did. A `get` would not, but it does not show that the item is stale.

**Fix.** After a reply with `W`, the tenant sends `md KEY I`, which frees the token. Neither kind of source counts that as a write. Deleting the item would count, and would take the stale value from the way back.
A crash within that round trip still leaves the token taken, as any client's does.

**Cost.** One more request for each fetch of a stale item. The tester's script gives 0 of 100 keys without a winner.

**Test.** `WarmerTest.RecacheTokenOfAStaleItem*`.
