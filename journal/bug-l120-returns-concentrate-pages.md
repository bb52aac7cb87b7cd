# L120: a fast load left most remote pages at one lender

Found by an independent tester (a model). After a load of 200 MiB, one of 16 lenders held up to all remote pages.

**Cause.** The purchases were spread. But a fast load buys far ahead, and the tenant returned that surplus from its smallest leases first, to end sessions.
That emptied all leases but the largest, and moved their items there.

**Fix.** A return takes empty pages first, and among those the pages of the largest lease.

**Cost.** A tenant that shrinks keeps its sessions, at most 32, until it returns their last pages.

**Test.** `ReturnedPagesTest.EmptyPagesGoFirstAndTheLargestLeasesShrink`. In the tester's script, the largest share fell from 0.85 to 0.07.
