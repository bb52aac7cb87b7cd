# L26: a slow owner took its pages without notice

Found by an independent tester (a model). The holder lost 40% of its unread carts beside 1 GiB of idle memory.

**Cause.** A lease that had earned no hits got no notice, and neither did a neighbor on the same server. The owner also took its first pages
at once whenever it had less than one page of room, which is when a slow owner first asks.

**Fix.** Every holder of live pages gets a notice. An owner gives the time that its empty pages last, and asks while it still has three. A
neighbor gets the local notice of [L29](bug-l29-reload-takes-live-pages.md) if any server offers idle pages.

**Cost.** A buyer waits 250 ms for another tenant's credit.

**Test.** `LentPagesTest.FillingOwnerLetsTheHolderMoveToIdlePages`.
