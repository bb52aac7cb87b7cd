# L102: carts with a TTL and rewrites were evicted with no fault

Found by an independent tester (a model). A tenant of 16 MiB lost 24% to 43% of its carts on a link of 100 Mbit/s that its writes filled to a third,
and thousands on hosts that pause. Over 1 GiB was idle.

## Causes

A temporary build printed the planner's snapshot at each eviction, and every sample of the link controllers. They showed a chain of three causes.

1. **The market counted remote garbage as free.** The tenant ran with 5 free leased slots and 32 segments of up to 90% garbage. Each demotion then needed a compaction
   over the link first, and any delay of the link used up the local slots.
2. **Transfers stopped on an idle link.** A burst of read-backs or uploads to one lender delayed the replies of the others by 20 to 50 ms, and turned on their gates.
   The gain needs 6 s to decay, and until then each reply that is 1 ms late stops the transfers for another 200 ms. The window then needs 0.85 s to grow back to one chunk.
   The local slots last 0.6 s. The free leased slots gather at the stopped lenders, so the others do not help. In one trace no upload finished for 0.8 s, on a half-idle link.
3. **One eviction sustained itself.** Above an `eviction_share` of 1/16, all growth of the items counted as eviction, also growth into new pages: the share rose to 0.97 in a load that evicted nothing more.
   An overflowing tenant ignores the free slots of backlogged lenders, so it evicted remote segments beside them.

## Fix

1. A borrower's demand counts its occupied pages. It bids for the garbage's share as for idle pages and sells it as cold, so no other tenant's live item pays for it.
   It keeps those pages only while it stores.
2. While a tenant that does not overflow has a waiting writer or over half of its upload pipeline full, its transfers are *urgent*: only a standing queue stops them, and the first timely reply
   resumes them with one chunk. A tenant that really outruns its link overflows, and its transfers then yield as before.
3. Only growth into the space of garbage continues an overflow. Backlogged lenders are ignored only within 1 s of a local eviction for a writer.

## Attempts

Real processes, with the tester's script for the link, on 4 shared CPUs:

| Variant | Runs without an eviction |
| --- | --- |
| Fixes 1 and 3 | 2 of 5 |
| Also, the market replaces the free slots of congested lenders | 1 of 3. The penalties for congestion sent each purchase to the one lender that was stopped. Not kept. |
| Also, the gain only prolongs a stop, and only for replies that are late beyond the jitter | 0 of 3, and two tests with 400 borrowers missed their bounds. Not kept. |
| Fixes 1 to 3, but a lender counted as full for 200 ms although its window had resumed | 7 of 8 |
| Urgent transfers start at a full lender | 8 of 8. It also used a full link while another had room, so the controller clears that state instead. |

The suspected feedback exists, but it only multiplied a loss that had begun. Uploads and read replies use opposite directions of a link, so one-way delays would be
the better signal. They need a timestamp in the peer protocol, and were not built.

The script with pausing hosts evicted nothing in 6 runs of 6 with its CPUs to one fleet or to light neighbors. With three or four such loads on four CPUs, at a load average of 60,
4 of 12 runs evicted 43 to 340 carts. Three were traced. In two, at the same instant, uploads fell to 25 and 42 segments a second for about 1 s, against an estimated 50 of writes.
In the third, the tenant left a slow lender, and lost the clean copies there, so its local reserve was gone within 200 ms. That case is not fixed,
and `LeavingALenderKeepsTheLocalReserve` is expected to fail: 139 fills precede its first eviction, against 972 without the release.

## Cost

- Memory: the script's tenant borrows 82 to 120 MiB instead of 55 to 61. In the simulated row `carts_100`, it borrows 364 pages instead of 272, and its p99 falls from 3.5 to 0.3 ms.
- The gate still sheds reads on the half-idle link. In five simulated seeds, up to 7% of the gets missed for that, and their items stayed.
- While transfers are urgent after an overload, the gate sheds more reads. On the test's link, which both directions share, reads at 150% of it keep a p99 under 5 ms. Transfers then take
  19% of the link with one borrower, 2% to 8% with 8 to 64, and 39% with 400.
- Simulated, no row of the matrix fails a get, and database reads rise by at most 2%. In `link_500mbit`, tenants that become full no longer inherit the reserve of an earlier overflow,
  so their fills use their allowance once: the p99 was 16 and 102 ms in two of five seeds, and otherwise under 5 ms, as before.

On real processes, a surge of five tenants over 1,200 Mbit/s with jitter failed no get, with a p99 of 14 and 28 ms, against 14 and 30 ms before.

## Tests

`ExpiringCartsOnAHalfIdleLinkAreAllKept`, `GarbageDemandTest`, `UrgentTransfers*`, `GrowthIntoLeasedPagesEndsAnOverflow` and `OnlyATenantWhoseItemsFitHasUrgentTransfers`.
