# N192: a tenant that waits for its raised floor takes its neighbor's replacement pages (open)

Found by an independent tester (a model). A reload shrank a full tenant from 240 to 80 MiB, with 94 MiB idle on another server. After 0.3 s, a second one raised
its local neighbor's floor to 128 MiB, and the neighbor filled at 25 MB/s. The shrunk tenant lost about 51,560 of 84,000 items, and kept 53 of the 94 remote MiB.
Without the second reload it lost 39,104 and kept all 94 MiB. The floor explains about 3,000 more. It is no regression: fc801fe lost 55,400 to 63,792.

**Cause, by the trades.** The floor's local pages are under notice, so the filling tenant borrows its fair share of credit. That recalls the pages that
the shrunk tenant has just borrowed as replacements. The local notice then still runs out in full.

**No fix was tried.** It was found too late to test one.

**Test.** `SecondReloadTest.RaisedFloorLeavesTheNeighborsReplacementPages` is expected to fail. Its shrunk tenant ends with 3 remote pages, and with 45 without
the second reload. It evicts 84 pages instead of 42.
