# n177: a lock got two owners behind a proxy during a lender's pauses

Found by a tester (a model), as a regression of an unreleased fix of n141. Behind twemproxy with two server connections, two clients held an `add` lock at once 12 to 19 times in 15 s.

**Cause.** Behind a wait for a lender, an overtaken `add` expired if its own connection had removed the key. On a shared connection, that removal is the previous owner's release. The next owner got `STORED` for an expired item, and so did a third client.

**Fix.** That rule is undone. So is its sibling for `ms MA N` and `ms MP N`: after such an append had expired, the next one created a value that lacked the acknowledged element.

**Cost.** Those cases of bug-n141-late-close-large-write.md are open again. They need a timeout, a retry and a late close, and this bug needed none of them.

**Tests.** `WriteBehindALenderTest.LockHasOneOwner*` and `ListHasEachElement*`.
