# Leases for replicas

A replica must never cost a hit, and yet needs an exclusive lease. [replicas.md](replicas.md) has the data path, and the comparison with parity.

## Whose page it is

| Option | Why not, or why |
| --- | --- |
| A lease with an ask of zero, in the auction | Its owner would be below its size. An owner with cold items evicts those before it recalls, so a replica would cost it items. Not built. |
| **The market counts the page as its tenant's empty one** | No price, offer, credit or reservation changes. The mechanism swaps pages underneath, and the policy only states a floor. |

A revoked page is quarantined until its holder answers. Given to a cache at once, it could be the next page that the cache vacates for a buyer, who would wait for a paused holder.
So it waits in escrow, and the cache is told to vacate only pages that are empty now. A quarter of the empty pages holds no replicas. A sale beyond those, with the only
holder paused, is granted in part after 200 ms: no reserve short of all pages could prevent that. Mirrors thus end when 3/7 of the idle memory is borrowed, and not half.

Both kinds of page share one ledger owner, and the digest ignores the kind. A promotion is then an ordered change that moves no page, and a return or revocation that crosses it needs no special case.

The first version kept a dead holder's pages in escrow until the end of its session, up to 10.4 s with clock drift. That failed 3 of 1,200 fault runs. They now leave escrow when the lease expires, and 1,200 runs had no
violation, with 13,684 pages revoked.

## Spreading

Before, a tenant stayed with one lender up to its own size. Lots of 1/16 of the size left a large tenant's first 288 pages at three lenders, so they are 1/64. Spreading by rack alone used one server of each.

Changed tests: `SurgingDonorRecallsItsShareAndTheBorrowerMoves` and `OwnerGetsItsShareAheadOfItsFill` need a donor that has lent most of its pages, which now takes a larger sale. The expected failure of
`ShortNoticeBuysTheReplacementsOnlyOnce` shows only with more idle servers than the first requests reach, so it has a case with 12 beside that with 3. No bound changed.

## 1,000 servers (simulated)

`memtide-sim workload tests/sim/workloads/replica_surge.toml`. During the sale, 98.7% of the remote pages have a replica. The surge then revokes all of them.

| | db2d6f4 | Replicas off | On, at c3489f9 |
| --- | --- | --- | --- |
| Thousands of reads | 2,033 | 2,033 | 2,033 |
| Messages per server and second | 7.3 | 9.5 | 10.4 |
| Requests refused | 5.2% | 1.8% to 2.7% | 2.6% to 3.3% |
| Most requests at one lender in a second, by seed | 33, 29 | 19, 36, 44, 19, 32, 25 | 54, 60, 34, 65, 53, 50 |
| The same for replica pages alone | | | 6 to 10 |

The revocation causes no storm: the whole fleet sends under 10 requests for replicas a second once the owners recall. But the peak at one lender was higher. It consisted of ordinary requests for the last idle offer. Without
the promotion of pages under notice it was 17 to 43. The likely reason is that promotions ignore the size of an offer, so a few large ones outlast the others.
So a fleet of 64 or more now promotes none at a host that is running out of idle pages. Seeds 1, 2, 4 and 5 then peak at 19, 15, 49 and 40, where replicas off has 19, 36, 19 and 32.

`memtide-sim market --servers 1000 --seconds 300` has next to no replicas, and shows spreading with the [rule for scarce pages](scarce-idle-memory.md), one run each. Other changes of the market lie between these builds too.

| | db2d6f4 | c3489f9 |
| --- | --- | --- |
| Share of the central allocator's gain | 99.9% | 100.1% |
| Pages moved for each page of net change | 3.30 | 1.08 |
| Requests refused | 13.5% | 1.3% |
| Most requests at one lender in a second | 207 | 218 |
| Messages per server and second | 18.6 | 24.3 |
| A tenant's largest lease, of its remote pages | Not counted | 12.9% |
