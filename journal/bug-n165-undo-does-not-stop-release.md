# N165: `drain --undo` did not stop a release that had begun

Found by an independent tester (a model). A tenant had 0.9 GiB of carts at one lender. `drain --force` was undone after the first 2,000 evictions, and the borrower went on to evict 229,728
of its 262,144 carts beside the idle lender. Neither command printed a count.

**Cause.** Near the end of a notice, the borrower tells its cache to release all due pages at once. That count could only grow, so a canceled notice had no effect on it. The pages also stopped counting
as demand, so the tenant ignored idle memory that appeared during the release.

**Fix.** A holding records how many of its releasing pages have no replacement.

1. If the lender's latest notice and `max_remote` no longer require them, the borrower lowers the cache's pending release. This covers an undone drain, a lender's reverted reload, and a reverted
   `max_remote` or mode of the borrower. It decides after all changes of a renewal: SIGTERM and a second `drain` cancel the old notice before they give a new one, and must not pause the release.
2. The tenant buys idle pages for them. They do not count against `max_remote`, like pages under notice.
3. An undone `drain` prints the count of lost items, also with `--json`.
4. If a tenant loses other remote pages during a move, as many of the releasing pages are without a replacement again. The same tester found this case: `recall` on the server that had taken over
   made the borrower evict what was still at the drained one, and the drain did not count those items.

| Real processes, one run each | Lost before | Lost now |
| --- | --- | --- |
| The tester's script | 229,728 of 262,144 | 3,776, none of them after the undo |
| A third server lowers its floor after 2,000 evictions, at `max_bandwidth` 50 MiB/s | 98,660 of 131,072 | 7,584 |
| `recall` of the replacements after 4 s, at 40 MiB/s; without the recalled items | 48,876 of 102,400 | 128 |

**Rejected.** Counting the pages in `noticed_pages` again. The policy would then return other pages under notice as not needed, and a stopping server would end its leases early.

**Cost.** Moving an item takes more bandwidth than evicting it, so a release with late replacements lasts longer: 15 s instead of 8 s in the second case. If it misses the deadline, the lender
fences the rest as before. A second `drain` with a longer notice does not pause a release; `--undo` before it does.

**Tests.** Five of the `CanceledReleaseTest` cases and all of `LateReplacementTest` and `LostReplacementTest` failed with the fixes disabled. `test_undone_drain_reports_the_lost_items` failed on the previous release.
`RemoteTierTest.CanceledReleaseKeepsItsPagesAndTheirItems` tests the cache's new call.

**Open.** A release of *local* pages cannot be canceled. If a reload takes them from a neighbor, and is reverted after its notice, the neighbor still vacates all of them. This was not attempted:
each local release has a destination in the pool's queue, and a cancellation would have to keep that queue in step with the pages that the cache has not reported yet.
`CanceledReleaseTest.RevertedFloorLeavesTheRemainingLocalPagesOfANeighbor` is expected to fail.
