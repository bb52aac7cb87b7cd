# A market on a few scale-free rules

This replaces the valuation of [market.md](market.md) and the rules of [herding.md](herding.md). docs/trading.md has the result.
Figures are simulated unless they say otherwise. *Search* is `memtide-sim search fleet --seeds 60`, whose distributions were fixed
before its first run. *Suite* is the same command on the benchmarks' workload files with `idle_age = "2s"`. *Scale* is
`memtide-sim market`. The code changed between tables, so compare only within one.

## Problem

Release 0.1.0 priced a page by its hits in the last seconds, and called it idle after 5 s of silence. Carts, periodic tenants and
slow tenants lost a fifth to a half of their items to scans and reservations. In the search it took live items in 51 of 60 fleets
while another server kept offering idle pages, and two fleets read more than with trading off.

| Search | Within the bound | With misordered items | Reads against off | Pages moved | Captured: median, first quartile, least |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 58 | 51 | 0.410 | 1,798 | 98.5%, 91.6%, -32% |
| The first version of the new rules | 60 | 0 | 0.363 | 917 | 100.3%, 96.0%, 80% |

The bound on a fleet's reads is weak, since one sale's gain hides the losses of its neighbors. The search therefore also prints
the hits that tenants lose for every 100 that others gain. That figure decided most choices below.

## Options that were not built

- **Hazard by age, as in LHD.** A Kaplan-Meier estimate over reuse times gives the probability of a return and its expected time in
  one model. It would be a second model beside distances, and cannot tell a sale that has ended from one that continues.
- **The highest rate of any window as the ask.** A finished sale would hold its borrowed pages at nearly its peak price, and a tenant
  that reads each item 100 times in a burst would ask 100 times what a pause costs it. Counting only returns gives one miss for each
  item and pause, which is the true cost.
- **Unused pages strictly before earning pages.** Carts that were written 7 s ago have had no hits, and would go before the tail of a
  Zipf tenant. Both are now live and ordered by price, and N / idle time puts the longest unused first.
- **Counting a tenant's other gets as evidence against its unread items.** In production that would end the protection of carts in
  any tenant that also serves hot keys.

## What each rule gains by itself

| Search | Reads against off | Hits lost | Captured: median, first quartile, least |
| --- | --- | --- | --- |
| Defaults | 0.3539 | 1.72 | 100.5%, 98.7%, 76% |
| `--no-returns` | 0.3674 | 2.72 | 99.8%, 96.4%, 79% |
| `--no-idle-time` | 0.3577 | 2.18 | 100.1%, 98.2%, 79% |
| `--no-refill-cost` | 0.3542 | 2.02 | 100.4%, 98.4%, 79% |
| `--no-credit` | 0.3576 | 1.75 | 100.6%, 98.2%, 77% |
| `--no-extrapolation` | 0.3560 | 1.66 | 100.2%, 98.6%, 75% |
| `--margin 1` | 0.3639 | 1.95 | 100.2%, 96.5%, 60% |

Credit saves 1% of the reads, mostly second passes of loops. Extrapolation is the weakest rule, at 0.6%. It stays because it is a
surge's only evidence before it has evicted.

Parts of rules, on an earlier build whose defaults gave 0.3523, 1.56 hits lost and a median of 101.6%:

| Search, without | Reads against off | Hits lost | Suite | Decision |
| --- | --- | --- | --- | --- |
| Displaced items counting as live | 0.3521 | 1.58 | `correlated_spike` 98.9 to 92.0% | Kept |
| The hull starting at half of what is held | 0.3522 | 1.69 | `cliff` 94.7 to 71.6% | Kept |
| The factor of 2 on returns | 0.3530 | 1.87 | | Kept |
| Returns in the one-off cost | 0.3520 | 1.76 | No change | Kept |
| An idle-time price for borrowed pages | 0.3530 | 1.56 | No change | Kept: it covers a stall of the clients, which the search lacks |
| Returns in the bids | 0.3521 | 1.60 | | Deleted |
| The one-off cost of steadily read pages | 0.3522 | 1.68 | `uneven_shortage` 110 to 118% | Deleted: see [Bouncing](#bouncing) |
| Two of three steps of slack | 0.3524 | 1.58 | Within 2 points | Deleted |
| A minimum of 300 samples in the window | | | No change, also at scale | Deleted |

Without any slack, loops gain 2 to 4 points and `rolling_peaks` loses 3. It stays, because the simulated caches are exact LRUs and
the real one is not.

## Wrong guesses

- **A return was any reuse across a change of the traffic.** The first reads after a prefill then counted, and doubled every donor's
  ask: `uneven_shortage` captured 59% instead of 110%. A return now needs a fall of the request rate and then a significant rise.
- **Cliffs need no rule.** A loop that held 138 of 150 pages bid its mean price and stayed there, without a hit. Starting the hull at
  the held size would let its bid grow without limit, and its victims would buy the pages back once it had crossed. Half of the held
  size gives a factor of at most 2, continuously, and replaces three constants.
- **Cold is a matter of age and distance alone.** A sale on new keys pushes the tenant's usual items beyond every distance that has had
  hits. It evicted them beside idle memory, and missed them in the recovery. The first fix had no end, so a donor that had changed its keys
  once kept twice its working set for good. It now ends with the long window.
- **The items at a distance will be those one lead closer to the head.** That ignored that they age meanwhile. A tenant that evicted half
  of its size in a lead time then had an idle time near 0, and kept 45 pages against four times its gain.
- **N / idle time applies to every tenant.** For steady traffic it is up to twice the measured rate. The measured share is now divided by
  the duration of the steady traffic where that is longer.
- **A borrower needs no spare pages.** On real processes it held 391 pages where 0.1.0 held 460, and a drain cost up to 179 misses instead of
  none. It now returns only what exceeds its needs by an eighth. Replacing those spare pages under notice was rejected: two borrowers would
  take each other's empty pages in turn.
- **The scale simulator was sound.** Its estimators never saw the items that are never read, so the new rules could not know their age:
  96.4% of the central gain instead of 100.6% on four servers. It now stores them.
- **The exchange of remote pages for local ones was safe**, as it had been in 0.1.0. It returned the remote pages before the local ones had
  arrived, and evicted live items meanwhile. That was the one fleet with misordered items among seeds 1,000,000 to 1,000,499, so the final
  figures use other seeds.

## Bouncing

Scale, 50 servers and 900 s. Reversals are percent of all pages in a minute of the last five.

| | Gain captured | Moved / net | Reversals |
| --- | --- | --- | --- |
| 0.1.0 | 101.6% | 1.09 | 0.019 |
| The first version, margin 1.5 | 100.0% | 1.24 | 0.377 |
| No one-off cost at all | 101.5% | 1.14 | 0.014 |
| The same cost on borrowed pages too, at 0.1 to 0.5 of it | 99.8% | 1.12 to 1.16 | 0.205 |
| A quarter of the cost for steadily read pages | 100.8% | 1.13 | 0.011 |
| None for those | 101.3% | 1.16 | 0.036 |

The first version charged for the items of a steadily read page that would be read within `idle_age`. That cost is real, and the central
allocator ignores it. But it is divided by the sale's duration, so the price of memory fell throughout the sale, and tenants that had been
outbid bought their pages again. A quarter of it worked, for no reason that would hold elsewhere, so the term is gone. **The trade-off:** items
that are older than `idle_age` and are read steadily but rarely are priced by their rate alone. A short sale with a higher gain takes them even
if it does not pay for their refill.

At 100 servers the margin then decided: 1.13 and 0.049 at 1.5, and 1.10 and 0.014 at 1.75, against 1.05 and 0.008 for 0.1.0. The higher margin
costs 0.3% of the reads in the search. It is what 0.1.0 used at production size.

In the first minutes, surges sold their own cold pages and recalled them soon after: 0.119 reversals in 240 s on 30 servers, and 0.006 now that
a young surge keeps them. Keeping what the fill rate would overwrite in the demand's duration gained nothing.

## Herding

Two stateful rules with 15 constants became two stateless ones with 3. Scale, 200 servers and 240 s:

| | Most requests at a lender in a second | Refused |
| --- | --- | --- |
| Defaults | 42 | 2.6% |
| No thinning of offers | 101 | 14.7% |
| Thinning only after a refusal | 70 | 7.5% |
| A lender never withdraws its offer | 59 | 3.1% |
| It withdraws at 10 tenants instead of 16 | 39 | 3.8% |
| One pursuer for a small offer instead of 4 (adopted) | 40 | 2.1% |
| One idle offer always stays while the offers could double the buyer | 46 | 2.5% |

The last row keeps the order of supply in a large fleet, and looked free. At 1,000 servers the peak was then 175, against 44 for 0.1.0. On 600
servers, with 380 s and 8,192 shadow keys, it gave 66 and 3.8% refused; keeping an offer only while idle pages are not scarce gave 47 and 0.8%,
and never keeping one 51. The second is adopted. At 1,000 servers it gives 58 and 0.6% refused. So while idle pages are scarce in a large fleet, a buyer
may take live pages although a few idle ones are on offer.

Treating prices under 2% or 10% of the bid as equal gained nothing, and is gone.

## What honesty costs

- The first pass of a loop gets only idle pages. Suite: `batch_and_sale` 94.3 to 93.7%, `cliff` 96.8 to 94.8%, `three_loops` 86.4 to 83.4%.
- With the default `idle_age`, the benchmarks' donors are full of items that are seconds old, and a sale of 20 s must pay for them. `demo` then
  captures 80%, and seven other workloads 42 to 74%. The same holds in production in the first hour after a bulk load.
- A loop bids the mean gain of its cliff even if the fleet cannot supply all of it, or the job ends first. On exact LRU caches it then gains
  nothing, which made seed 1,000,486 read 1.6% more than with trading off. Limiting the hull to the pages on offer was not tried.

## On real processes

The ten worst seeds of the final search were within the bound, five of them only on a repeat: the first runs had failed gets on an overloaded
machine. Of the 26 suite workloads, 22 keep 95% of the gain of 0.1.0. `three_loops` keeps 85%, `no_idle_memory` 74%, `uneven_shortage` 84%
and `write_mostly` 88%.

**An owner does not get its pages back ahead of a fast fill.** A 256 MiB tenant with a floor of 16 MiB lends its empty pages for 15 s to a
32 MiB tenant on another server, which reads a 400 MiB set at 8,000 gets/s with Zipf 0.3. The owner then reads 150 MiB of 4 KiB values
uniformly, at 30,000 gets/s for 20 s. Three runs each:

| | The owner's database reads | Its new items that it evicted | First page |
| --- | --- | --- | --- |
| Trading off | 36,890 | 0 | |
| 0.1.0 | 40,190 to 41,108 | 8.2 to 10.3% | 108 to 163 ms |
| Now | 41,292 to 41,828 | 10.7 to 11.8% | 294 to 306 ms |

The fill starts at about 100 MB/s. Why the first page takes longer than in 0.1.0 has not been isolated, and no remedy has been tried.

## Constants

| Where | Constants that affect decisions |
| --- | --- |
| Curve (8) | `kBucketsPerOctave`, `kFirstBucketLimit`, `kBucketCount`, `kObservedShare`, `kChangeFactor`, `kChangeLogLikelihood`, `kHistoryIdleAges`, `kMergedIntervalShare` |
| Valuation (9) | `margin`, `kDistanceSlack`, `kSunkShare`, `kMinLiveShare`, `kLeadTime`, `kRoundTripLeadShare`, `kBatchSizeShare`, `kMaxLeadTimes`, `kMarginPages` |
| Auction (6) | `kMaxLendersPerTenant`, `kMaxBackoffDoublings`, `kMaxReturnPages`, `kMaxRequesterCount`, `kMinHerdingMemberCount`, `kScarceIdleSizes` |

That is 23. The count omits about 16 bounds on the estimator's memory and CPU time (its table size, buffers, sweeps and how often a curve is
built), and a few halves, thirds and doublings in the code, such as a backoff's jitter.
