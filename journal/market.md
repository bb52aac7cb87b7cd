# The market policy

Real-process figures are single runs of `memtide-bench` on a busy machine, often at a load above its core count.
Differences of 1 to 3 points of gain captured are noise in the scarce workloads. Simulated figures are from
`memtide-sim market`, seed 1. The cache's eviction changed during this work, so compare only figures within a table or a
row.

## One valuation for everything

Each tenant has two non-increasing step functions over its page count, bids and asks. Credit, an optimistic price,
reservations and empty pages only raise or cut those functions, and one auction serves local buyers and remote requests.
Credit is a price range below every measurable gain, so "only idle memory" needs no special case.

## What each alternative gains by itself

Simulated, `--servers 40 --seconds 1200`. The central allocator moves 1.28 pages for each net page.

| Change from the defaults | Gain captured | Moved / net | Reversed per minute | Messages/s | Peak requests/s |
| --- | --- | --- | --- | --- | --- |
| None | 101.6% | 1.12 | 0.006% | 41 | 55 |
| `--no-credit` | 101.5% | 1.13 | 0.002% | 42 | 48 |
| `--no-extrapolation` | 100.6% | 1.17 | 0.022% | 41 | 73 |
| `--lenders sampled` | 101.5% | 1.11 | 0.008% | 48 | 61 |
| `--lenders cheapest` | 101.5% | 1.11 | 0.004% | 46 | 60 |
| `--margin 1` | 101.8% | 1.16 | 0.014% | 44 | 56 |
| `--hold-margin 1` | 101.9% | 1.26 | 0.127% | 27 | 56 |
| Both margins 1 (earlier build, whose defaults gave 100.8% and 1.15) | 100.8% | 1.79 | 0.839% | 32 | 70 |

Real processes, gain captured in percent, with seed 2. The server has no such options, so these runs used a build with other
`MarketOptions`. It preceded the last two mechanisms of [Scarce memory](#scarce-memory) and the last cache changes.

| Change from the defaults | `cliff` | `donor_surge` | `correlated_spike` | `drifting_hot_set` | `mass_spike` |
| --- | --- | --- | --- | --- | --- |
| None, two runs | 90.4, 92.3 | 92.4, 93.2 | 94.7, 95.0 | 96.2, 96.4 | 98.0, 98.2 |
| No credit: wait for shadow hits | 85.6 | 91.9 | 94.2 | 97.3 | 98.5 |
| No extrapolation | 91.1 | 93.5 | 93.5 | 97.1 | 96.8 |
| Margin 1 | 89.1 | 91.9 | 94.5 | 96.8 | 98.5 |
| Margin 2 | 89.0 | 93.0 | 93.5 | 97.4 | 97.8 |
| Hold margin 1 | 89.8 | 92.0 | 95.0 | 97.1 | 98.5 |
| Sampled lenders | 90.7 | 91.3 | 94.9 | 96.6 | 98.2 |
| Cheapest lender | 92.4 | 93.1 | 92.0 | 96.5 | 98.1 |

Only credit on a loop, about 6 points, is clearly beyond the noise. Zipf traffic proves its gain within a fraction of its
spike. Lender selection matters little, because gossip already shows each server a different sample. Preferring current
lenders saves a seventh of the messages. The hold margin is what keeps the moves under 1.2 and the reversals under 0.1%, at
the cost of more messages and 0.3 points of gain.

Credit matters for loops. Real processes, with enough idle memory (`one_sale` with donors of 96 MiB, `cliff` with donors
of 128 MiB), database reads:

| | Zipf sale | Two loops |
| --- | --- | --- |
| Defaults | 114,250 | 75,250 (100% captured) |
| No credit | 114,272 | 146,622 (93%) |
| No credit and no extrapolation | 114,251 | 147,298 (93%) |

Extrapolation was expected to be essential and is not. It gains about a point in the simulator, in `mass_spike` and in
`correlated_spike`, and nothing elsewhere.

## Margins

An earlier build, 30 servers, 1,800 s:

| Margin | Hold margin | Gain captured | Moved / net |
| --- | --- | --- | --- |
| 1 | 1 | 100.9% | 2.54 |
| 1.2 | 1.25 | 100.8% | 1.37 |
| 1.2 | 2 | 100.1% | 1.21 |
| 2 | 1 | 100.4% | 1.20 |
| 1.2 | 3 | 98.3% | 1.14 |

The moves beyond the net need are not noise. Tenants of low gain take idle memory early and are outbid later, and the
central allocator does the same. A hold margin of 2 let such tenants keep too much in `mass_spike` (92.8%), where a wrong
move is undone in seconds. The margin now shrinks with the payback time (93.8% in the next run), and covers only the pages gained.

## Herding

Most requests at one lender in one second. The peak comes when idle memory runs out.

| Build | Small fleet | Large fleet |
| --- | --- | --- |
| First thinning: only with fewer than 24 idle offers | 155 at 100 (133 without it) | 261 at 300 |
| Quote a lot instead of one page; busy lenders raise their price; negligible prices are equal | 141 at 100 | 300 at 400 |
| Thin by the offer's age, assuming that it spreads 9-fold in a second | 110 at 100 | 310 at 400 |
| Slow tenants retry rarely | 122 at 100 | 176 at 400 |
| Assume 50-fold, and 20 pursuers (first 90 s only) | 92 at 100 | 117 at 1,000 |
| Final: thin only after a refusal; no extrapolation of a trickle (900 s) | 91 at 100 | 156 at 1,000 |
| Also thin after a partial grant, and raise a price of 0 (dropped; stopped early) | 109 at 100 | 197 at 1,000 |

Two wrong guesses cost the most. Gossip keeps the freshest idle offers, so when none are left every server holds the same
24 stale ones, and the list still looks full. And most of the requesters were not the spiking tenants but ordinary ones that
wanted two pages and retried every second.

The final growth is 1.7 times, against a target of 1.5. The remaining peaks are single seconds at single lenders, and
a maximum over ten times as many servers is higher by itself. Fewer pursuers should lower them, but would delay a borrower
that has to find a few idle servers, and misses matter more.

## Failures on real processes

| Symptom | Cause | Change |
| --- | --- | --- |
| `donor_surge`: the borrower fell to 84 pages at five times the owner's price | One cheap remote page let the owner recall any number, as if the borrower could replace them | Only against idle supply, or a lower bid |
| Cheap pages went unsold under scarcity | A tenant with any remote page sold no local one | It sells at a premium |
| A donor drifted from 32 local pages to 23 local and 11 remote | It sold "idle" local pages while its empty pages were remote | It prices local pages as if it had 16 remote pages fewer |
| Donors lost part of their working set while tenants were being loaded | A half-second lead at 160 pages/s took 80 pages that stayed empty | Short lead for writes that follow no miss; unread items are protected for a few seconds |
| A loop lost part of its first pass beside idle memory | That short lead applied to every writer | Only without misses |
| Two donors were drained to the edge of their working sets (+0.65 points) while others had 60 pages to spare | Current lenders are preferred, and all idle pages cost 0 | The pages within 1.5 times the working set are sold last (+0.00) |
| `large_values` captured 76% | The cache readmitted a shrinking donor's old unread items | Fixed in the cache (97%). Not sampling those items made it worse (57%). |

## Scarce memory

Six workloads captured under 95%. Timelines of each tenant's pages, prices and misses against the optimum's showed that bids
and asks were close at the margin in the Zipf workloads. Most of the excess was pages that hold no items, at 15 to 100 hits
a second each, and was removed in the cache ([segment size](segment-size.md)). The cache changed between the rows below, so
each row has its own comparison.

| Finding | Change | Effect |
| --- | --- | --- |
| Robbed donors borrowed 1 to 3 remote pages, although a remote tier then cost 2.8 | The first request includes the overhead and spreads it over its bid. An unneeded tier closes. | Not isolated from the cache's change. Together: `no_idle_memory` 85 to 130%. |
| In `cliff`, donors opened and closed a tier again and again on single idle pages | 5 s before reopening, unless the bid doubles | Misses of those donors 73,600 to 66,700; the total was within the noise |
| With idle memory left, donors lost hits only when they opened a tier, which evicted items. Garbage had filled their pages, and fluctuating live bytes looked like growth. | Open only for present growth that exceeds the overhead | Donors' misses in `small_values` 900 to 0; the surge's evictions in `demo` 0.7 to 0.0% |
| A sale evicted 11 MiB while a scan used its 400 ms of notice | No notice for a lease of negligible gain | `scan` 98.3 to 99.2%; first remote page 253 to 47 ms |
| Carts that expire each second moved the frontier back and forth | The frontier is a high-water mark | Misses of the cold donors in `carts` 11,600 to 6,700, in two runs that both fell behind their schedule |
| A surging donor outbid others at 120 pages, of which 40 held items that nobody had read | Extrapolate bids only just beyond the frontier | With the asks limited too, six pairs of runs: 0.0 to +0.7 points. Simulated: 100.7 to 101.6%. |
| A loop discarded the end of its first pass while donors held pages of negligible gain | Bid 2% of the gain that a loop would have | `cliff` 90.9 and 89.6 to 94.1 and 93.4%; `scan` 99.4 to 99.3 and 98.7% |

The last change has a cost. A scan bids too, and in `scan` the worst donor loses up to 0.45 points of miss ratio, where it
lost none. That is a few hundred misses, against 30,000 saved in `cliff`.

Failed:

- **A more accurate extrapolation.** The hyperbolic tail underprices a finite working set by a factor of 2 or more. A
  density that falls as 1/distance until the cold misses are used up was worse: `donor_surge` 92.6 to 91.8%,
  `drifting_hot_set` 95.9 to 93.8%, `carts` 93.2 to 90.4%. In `drifting_hot_set` the donors lost 23,000 more hits for 7,000 that
  the surges gained. It was tried before the bids were limited to the frontier, and not again.
- **Limiting the asks to the frontier too.** Tenants sold their older pages and bought them back: 1.20 pages moved for each
  net page in the simulator, against 1.14 without a limit and 1.11 with the bids limited alone.
- **A speculative bid of 20%.** `cliff` gained nothing more (94.0 and 91.5%), and `scan` fell to 95%, with 20,000 misses of
  donors.
- **A speculative bid from the fill rate.** That rate outlasts a preload. In one run of `small_values` a tenant without any
  miss took 12 pages from a neighbor, which lost 3.1 points. The bid now comes from the cold misses.

## Where it stands

docs/benchmarks.md has the figures. `cliff` stays under 95%, and `donor_surge` is at it.

In `cliff` the optimum knows both loops in advance, and takes their memory from the donors at once. The market cannot tell
the longer loop from a scan until its second pass, which costs 2.5 to 3 points. The rest varies between runs. If a donor gets
the shorter loop's surplus first, the longer loop stays about 8 pages short, since the donor's ask exceeds its bid. The cache
then misses two or three times the share of the loop that does not fit.

`carts`, `large_values`, `correlated_spike`, `no_idle_memory`, `drifting_hot_set` and `small_values` were meant to be held
out, but were examined to find the faults above, so they no longer are. `uneven_shortage`, `drifting_feeds`, `three_loops`
and `successive_surges` were written before that work on scarce memory, and were not run during it.
