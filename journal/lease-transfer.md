# Transferring a tenant's leases

## Problem

A tenant that [moves](tenant-move.md) must keep its remote pages and their bytes. Each lender has to change the borrower in one step, only with the source's consent, and only after the commit.
Any of the three servers can fail meanwhile, and promises 2 and 3 must hold throughout.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who tells the lender | The destination claims the pages with a token. The source has put that token into its heartbeats since the start of the move, and discloses it only with the commit. | An order from the source after the commit would lose every page if the source then died, and the destination would not know when to stop waiting. |
| The generation | A new one | Keeping it would spare the manifest's translation. But after a move back, a delayed write of the first home would be valid again. |
| Quarantine | None, since the token proves that the source has stopped using the pages | Waiting for the source's acknowledgement would add a round trip to the pause. |
| Unclaimed pages | The source renews them for the validity of a lease, and then returns them | A minute would survive a longer loss of the commit, and break promise 3. |
| A silent lender | The destination waits until its timeout, and returns a late answer's pages. | Skipping a lender that the source knew as unreachable came first, but an upgrade or a brief stall then lost all its items. Serving at once would need a state for pages whose lease is undecided, in every read. |
| The destination is the lender | An ordinary lease to itself, which is never extended | Decrypting those pages into local slots needs space during the pause, and a second path for reads. |

A notice moves with its pages. A promotion that was under way completes at the destination. A grant that was under way is returned by the source.

## Checks

`memtide-sim faults --moves` adds moves to each scenario, with aborts, lost, late and repeated commits, and sources that restart or remove the tenant. The flag leaves the scenarios of plain seeds unchanged.
With seeds 1 to 300 and both policies it finds no violation (before the change for silent lenders, also up to 750), and ownership was exact at most 9.1 s after the healing.
