# n164: a drain beside idle memory evicted a few items of a large borrower (partly open)

Found by an independent tester (a model). Each drain or stop cost a borrower of 1,024 pages or more 0.04% to 0.7% of its items, and reported no loss.

**Cause.** Under notice, a borrower returns its free pages but for a margin of three, and replaces only the rest. The cache reported the reserve of its
remote tier as free, although it evicts to restore it. That reserve exceeds the margin from about 1,000 slots on.

**Fix.** The reserve of an occupied remote tier is not free. The margin also grows by the tier's overhead, in whole pages, up to the pages that the tenant values.

Items lost in consecutive drains, on real processes:

| Version | 64 KiB pages | 16 KiB pages | 1 MiB pages, 2.5 GiB | 64 KiB pages, 300 B values, SIGTERM |
| --- | --- | --- | --- | --- |
| Before (the tester's runs) | 32, 48, 16, 48, 32, 32 | 644, 586, 585, 562 | 0, 259, 0, 259 | 196 to 2,732 in 8 of 8 |
| Only the margin | 16 in 3 of 6 | 836, 457, 448 | | |
| Only the reserve | 0 in 6 | 0, 109, 68 | | |
| Both | 0 in 12 | 0 in 8 | 0 in 8 | 975 in 1 of 14 |

**Wrong guess.** The rest looked like the curve's sampling error. A further margin of 1/128 did not help (195 to 588 items in 4 of 18 stops), and
changed a market test. A trace then showed that the needed pages equal the used ones.

**The feedback loop.** The tester later lost 9% to 18% of 4.4 GiB in three default drains. Each eviction lowered the needed pages, so more pages went back
as "not needed", until the replacement arrived. The fix above removes the first eviction of that case: two reruns lost nothing, nor did two drains whose
replacement was paused for 2 s. Any other eviction could still start the loop. So a tenant without cold items that has evicted under a notice now returns
no further pages until it can return them all, or gets a new notice. Applied to tenants with cold items too, that rule left a scan three pages in
`MarketPolicyTest.SaleTakesMemoryFromAScan`. `NoticedPagesTest.EvictionsUnderNoticeMakeNoFurtherPagesReturnable` failed without the rule. No run on real
processes showed the loop after the first fix, with or without the rule.

**Open.** With tiny items, the index shrinks and frees a few local slots. The market counts them as free, but up to `head_limit` of them do not keep
`free_remote_slot` from evicting for the remote reserve. `drain` does not count those evictions, since no notice has ended. Counting the remote
deficit against the free local pages would change what every full borrower reports, and was not tried.

**Cost.** A borrower holds its remote reserve in addition: 1/512 of its remote slots, and up to 32 slots or 4 MiB under write pressure.

**Tests.** `CapacityTest.ReserveOfALargeRemoteTierIsNotReportedAsFree` and `NoticedPagesTest.ALargeRemoteTierKeepsAMarginOfItsOverhead`, which failed
without the fix. `CapacityTest.FreeLocalPagesReplaceReleasedRemoteOnes` is expected to fail.
