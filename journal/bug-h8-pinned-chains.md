# H8: slow clients' values blocked every write

Found by an independent tester (a model). With 60 unread replies of 1 MB and a drained lender, no set was answered for 30 s. Slow uploads
beside a paused lender stalled sets for 7 s.

**Cause.** A chain that a client is reading or writing may outlive its deadline, up to a quarter of the capacity of both tiers. That can exceed
the local pages. Once nothing could be demoted, every local segment held pinned chunks, and the cleaner copied them in a loop.

**Fix.** The limit follows the tier that is being cleaned: a quarter of the local slots that hold items, and for a remote segment a quarter
of the usable leased slots more.

**Cost.** A borrower that cannot demote closes stalled readers as early as a tenant of its local size does.

**Test.** `LaggingLenderTest.StalledReadersBlockNoWriterWhenLeasedPagesCannotBeUsed`.
