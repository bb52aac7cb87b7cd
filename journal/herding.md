# Herding in large fleets

These are the rules of release 0.1.0. [scale-free-market.md](scale-free-market.md#herding) has the present ones.

The target is that the most requests at one lender in one second grow by at most 1.5 times from 100 to 1,000 servers. They
grew from 91 to 156. [market.md](market.md#herding) has the earlier attempts. All figures are simulated.

## Finding the causes

A log of every second with 25 or more requests at a lender showed three kinds of peak, all within the first 200 s of the
spike, so most trials ran for 130 to 240 s.

| When | Who | Cause |
| --- | --- | --- |
| About 88 s, as idle memory runs out | Up to 88 current borrowers and 60 new ones | The last idle pages stay on offer while buyers are on their way for all of them. A price of 1e-10 times 64 is still the lowest. |
| About 125 s, when a tenant frees some pages | 200 new buyers | Ordinary tenants could afford no offer, so they were never refused and never thinned. |
| Later, at a lender far below the market price | Its own borrowers, for 2 pages each | The congestion factor rose too slowly and stopped at 64. |

## Trials

Each row includes the rows above it, unless it was dropped.

| Change | Seed | 100 servers | 1,000 servers | Ratio |
| --- | --- | --- | --- | --- |
| None | 1 | 91 | 156 | 1.7 |
| Pursue an offer with the cube of the former probability | 1 | 83 | 263 | 3.2 |
| 8 pursuers instead of 20 (dropped for now) | 1 | 75 | 242 | 3.2 |
| Also thin while idle pages are scarce | 1 | 83 | 147 | 1.8 |
| A congested lender's offer omits the pages of the expected requests | 1 | 49 | 61 | 1.2 |
| The same | 2 | 39 | 71 | 1.8 |
| 8 pursuers; the price doubles every 3 requests, up to 1,024 times | 1, 2, 3 | 44, 44, 45 | 50, 49, 66 | 1.1, 1.1, 1.5 |
| Always thin (dropped: see below) | 2 | 39 | 51 | 1.3 |
| Thin only after three refusals | 2 | 37 | 58 | 1.6 |
| 4 pursuers, half as many for large offers; scarce means 8 tenant sizes instead of 1 | 2, 3 | 37, 41 | 46, 53 | 1.2, 1.3 |

With the final rules and 900 s, seeds 2 and 3 had peaks of 37 and 41 at 100 servers, and 48 and 53 at 1,000. The prices
changed after that. docs/trading.md has seed 1 with the final prices; seeds 2 and 3 were not repeated at 1,000 servers.
No trial changed the gain by more than 0.1 points against the same seed and duration.

**Wrong guess.** A lender emits offers continuously, so thinning in proportion to the informed servers lets the pursuers
grow with the logarithm of the fleet: by 1.9 times from 100 to 1,000 servers, almost exactly the measured growth. Correcting
that alone made the peak worse, since fewer refusals left more servers unthinned. The fix that mattered was at the lender.

**One seed is not enough.** Seed 1 met the target two steps before seeds 2 and 3 did.

## What the rules cost

The rules must not delay a few surges that have idle memory to find. `memtide-sim workload` on 300 servers, of which 10
surge and 6 are idle, showed up to 1.8% more database reads with 8 pursuers: a buyer that had exhausted one lender was
refused, thinned, and then needed seconds to find the next. Requiring three refusals restored the reads of no thinning on
four seeds. For the same reason the lender's rule is off in fleets under 64 servers and at lenders with under 8 leases,
where one fast surge alone can exceed 16 requests a second.

A lone surge in a large fleet whose offers add up to less than 8 times its size is still thinned, and can take several
seconds to find its first idle lender.

With the first version of the rules, `machines_400.toml` had 16.72 million simulated database reads against 16.74 million
without them, and a peak of 345 requests against 1,451.

## Backoff after a partition

Requests that timed out during a partition counted as refusals, so a borrower ignored its only lender for up to 12 s after
the healing, and others took the idle pages meanwhile. The time until the slowest of 10 borrowers had a lease, after
partitions of 12 to 25 s:

| Variant | Seconds |
| --- | --- |
| Before | 0.9 to 11.7; above 2.5 in 4 of 9 runs |
| An offer that is newer than the timeout ends the backoff | 9 to 10 in 2 of 9 runs, since one more failure inherited the doublings |
| It also resets the count of refusals | 0.8 to 1.7 in 12 runs |

The chosen rule is the last one, but only while no other lender has idle pages. Offers also arrive through third parties,
so a borrower would otherwise keep sending requests over a broken link. That cost was inferred, not measured.

Under ThreadSanitizer and load, with faults of 6 to 23 s:

| Variant | Seconds |
| --- | --- |
| Before | 1.4 to 12.1; above 8 in 3 of 6 runs |
| The chosen rule | 0.9 to 7.1; above 4 in 8 of 24 runs |
| An answer after a timeout also resets the count, which is the final rule | 0.6 to 2.2 in 24 runs, 6 of them with paused or killed borrowers |

Once a backoff had ended by itself, the lender was a candidate with idle pages, so the count was not reset. A request that
failed just after the healing then inherited the doublings.
