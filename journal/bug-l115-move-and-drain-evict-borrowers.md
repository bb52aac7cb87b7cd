# L115: a move or a drain made borrowers evict beside idle memory, and reported nothing

Found by an independent tester (a model). With `max_bandwidth = "5MiB/s"`, a borrower lost 9% to 89% of its items when its lender's tenant moved,
and 18% to 25% when one of three lenders was drained. Both commands exited with 0.

## Causes and fixes

1. **The source shrank as for a reload.** That notice lasts 5 to 9 s, and a slow borrower starts to vacate after an eighth of it. The destination's offer of the same memory
   took about 1 s to arrive by gossip, so the loss depended on that race: one run lost 31,168 items, and the next none.
   A source whose tenant has lent pages now keeps it for as long as a new offer takes to spread, as a shutdown does: 2 s, and more from 64 servers on. If the offer is later still, the loss is counted.
   The first fix gave the notice of a drain instead. It lost no item, but `PromisesHoldWhileTenantsMove` failed: the pool stayed reloading for a minute,
   and a flag that an upgrade did not save could give that notice to an operator's reload. The test stayed as it was.
2. **Moves between lenders took half of the link.** Writes at 57% of it then used up the local slots. Moves now wait while less than one upload pipeline of local slots is left.
   They continue once a writer waits or the tenant evicts, so writes that outrun the whole link cannot stall a recall. Half of the write-behind was rejected as that limit:
   a large tenant can need longer than a lease term to restore it, and its lender would fence the lease meanwhile.
3. **Evictions counted only without a replacement, and `move` counted nothing.** They now also count if the tenant was not evicting before and has free pages afterwards.
   `move` and `evacuate` wait until the pools have their new sizes, and count the tenants and borrowers of the source and the destinations. A tenant that was evicting already
   is counted only if it has lost pages, since its other evictions cannot be told apart.

The first guess for the move was that the notice's deadline fenced the pages. A trace of the borrower's status showed that each returned page extends it.

## Cost

`move` returns only when the lent pages are back: about 110 s for 248 MiB at 5 MiB/s (extrapolated from the trace), where it returned at once. The tenant serves at its destination meanwhile.
The move of a lending tenant takes 2 s longer. Recalls are slower beside writes: the drain in the script took about 22 s instead of 12.

## Tests

`test_moved_lender_recalls_its_pages_only_once_*`, `MovesLeaveTheLinkToUploadsWhileLocalSlotsRunOut`, `CountsEvictionsThatBeginBesideFreePages` and
`test_move_fails_after_a_neighbor_has_lost_the_items_in_its_pages`. The tester's scripts lose no item in three runs of the move and three of the drain.
