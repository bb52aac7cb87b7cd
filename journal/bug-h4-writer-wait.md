# H4: a set waited for page transfers without a bound

Found by an independent tester (a model): 6.6 s with a paused lender, 4 s in a reload from 64 MiB to 1 MiB, and 4 s with failed gets while borrowed memory turned over.

**Cause.** The escape after 50 ms restarted whenever any transfer ended, also a read-back that freed no local slot. The first two cases look like H8 and L23.
The opposite rule, that no writer waits for a lender that lags, evicted half of a tenant beside free leased pages on a busy machine (T4).

**Fix.** Each write counts its own wait (N43). After 200 ms the cleaner evicts locally, and the writer goes before read-backs. A tenant whose leased pages are full, and so
evicts in any case, does not wait for a lagging lender at all.

With only that, the turnover script still queued gets for 43 s on a busy machine: every wait was short, but refills arrived faster than the transfers. So while a full tenant's
gets miss, its writers wait for at most an eighth of the time.

**Rejected.** That budget for every tenant. It cannot tell an overloaded link from a bulk load that is only faster than the link, and would evict from data that fits.

**Cost.** While leased slots are free, a connection's writes, and the gets behind them, are held to the pace of a slow link.

**Tests.** `LaggingLenderTest.TheRefillsOfAFullTenantAreNotHeldToThePaceOfTheTransfers`,
`LaggingLenderTest.TransfersThatFreeNoLocalSlotDoNotExtendAWait`, `LaggingLenderTest.TheWaitsForTheSlotsOfOneValueAddUp`,
`LaggingLenderTest.AWriterWaitsForASlowLinkAndLosesNothingThatFits`.
