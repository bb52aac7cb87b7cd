# H113: the findings of `memtide-sim search waits`

Found by an independent reviewer (a model), in 1,000 simulated seeds.

## Losses (fixed)

Seeds 601, 569 and 175 lose nothing since the fixes of [L103](bug-l103-bulk-loads-lose-items.md). Seed 747 still did: four loaders on a link of 49 Mbit/s to three lenders, on a pausing host.
One lender's large window stopped the transfers to the other two, and no upload finished for 200 ms after that queue had gone. [Urgent transfers](bug-l102-carts-evicted-on-an-idle-link.md) had three gaps:

- A timely reply grew the window first, which kept it from resuming. It now resumes after 100 ms without a late reply. Resuming at any timely reply raised the p99 of 400 borrowers on a full link from 4 to 38 ms.
- With few leased slots to spare, the upload pipeline never got half full. A waiting writer now suffices.
- A lender whose last slot was being written did not count.

In 24 seeds of that workload, 21 runs lost items at e18035b3, 18 with the fixes of L103, and none with these. The first 200 scenarios have no loss, and had one.

**Tests.** `WaitSearchTest.ALoaderOnASharedSlowLinkLosesNothing` and `UrgentTransfersSkipTheSlowGrowthOnALinkThatHasStayedIdle`.

## Gets that time out behind writes (open)

Seeds 285, 424 and 785 have a load beside reads, at ten times the usual CPU times. The link is idle, and demotion takes all of the CPU. A tenant whose items fit makes its fills wait for that,
and the gets queue behind them. At e18035b3 the tenant escaped sooner by accident, as L102 made it evict. So more gets fail now: 29,000 instead of 6,000 in the second phase of seed 785.
With CPU times multiplied by 3 and by 8, seven rows of the matrix fail at most 3% more gets than before, and most fail fewer.

| Attempt | Result |
| --- | --- |
| Loaders keep leaving their margin to the fills, however long they wait | No change |
| The waits of fills for the cleaner count against their allowance | No failed get in 285 and 785, and fewer in 424. But each tenant lost 40% to 67% of its items, the loader's too, beside idle memory. |

A lost item ranks above a wait, so neither was kept. `WaitSearchTest.GetsDoNotTimeOutBehindFillsThatWaitForTheCleaner` is expected to fail.

## Stalls (open, not traced)

The subject has no reply for 572 ms in seed 380 (sessions, with a paused lender) and 563 ms in 921 (sessions, at ten times the CPU times). Seed 601, a bulk load, now has 462 ms, since its loaders wait instead of evicting.
Seed 985 has no finding. `WaitSearchTest.NoTenantStallsForHalfASecond` is expected to fail.

## The compaction loop (already fixed)

Since 9aea10d2, a remote compaction starts its reads before it creates its outputs, so a refusal frees nothing. That had no test. With the old order,
`ARemoteCompactionWithoutAReadBufferLetsMaintenanceSleep` is refused 10,000 times in a row.
