# The market policy

This is the market of release 0.1.0. [scale-free-market.md](scale-free-market.md) has the present one.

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
move is undone in seconds. The margin now shrinks with the payback time (93.8% in the next run), and covers only the pages
gained.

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

## The last misses

Each cause was found in a trace of every report and every trade. Figures are three seeds of `--systems fleet`, at a load of
one to three times the core count, against stored runs of the other systems. One seed's gain varies by about 0.7 points.

### While idle memory covers the demand

| Symptom | Cause | Change | Effect |
| --- | --- | --- | --- |
| `scan`: the sale made no request for 270 ms at a bid of 500 | A failed attempt as a slow donor had set a retry time seconds ahead, and a later success did not clear it | The delay counts from the last failure and follows the present fill rate | Evictions 0.6-5.0% to 0.1-0.2%; first remote page 92-303 to 49-72 ms |
| `scan`: a donor missed 25 times a second and had no fill rate | Cleaning adds up to a page to the live bytes for a moment. The high-water mark then hid the next page of growth, which took 37 s. | The mark rises only by what was stored | With the next row: worst donor 0.12-0.66 to 0.08-0.22 points |
| A donor that was a page short never recalled it | It saw no offers, because it would not open a remote tier, and so did not know that its borrower could go elsewhere. It also bought only from 0.1% of misses, which is the target itself. | Offers count for recalls too; an owner recalls from 0.02% | See above |
| `scan`: the speculative bid took the page at the edge of a working set | That page loses a fifth of the working set's price, and was priced at a twentieth | A quarter for the first 4% of slack | Worst donor 0.08-0.22 to 0.00-0.01 |
| `scan`: the sale waited for a scan's notice | Its bid was low beyond its frontier, although it evicted items worth 40 times the scan's ask | The notice depends on the buyer's ask too. Credit ends by the frontier, which is 1.5 s ahead of the observed bytes. | Together: evictions 0.6-4.3% to 0.1-1.2% |
| `concentrated_idle`: donors evicted up to 7 MiB while they were loaded | An idle tenant reports once a second. Others bought its empty pages meanwhile, and returned them only after 200 ms. | Report when writes accelerate; return empty pages at once | Worst donor 0.10-2.64 to 0.00-0.17 with the second change, and 0.00 with both |
| `concentrated_idle`: first page after 68-247 ms | The servers had it after 40 to 100 ms. The benchmark polled all 40 of them at the start of the phase, and then idled. | No such poll near the start of a surge | 32-61 ms |
| `ecommerce`: up to 3.1% evicted | Mostly pages that it returned after the sale, which the benchmark counted | Count during the surge only | 0.6-2.4% to 0.0-1.7%. The rest is in its last seconds, when the idle memory has run out. |
| `faults.donor_surge`: 1,500 to 2,000 extra misses | Each notice cut a borrower to its used pages, which vary by 2 | A margin of 2 pages at an idle price | 12 extra misses, in one run |

The two corrections of the benchmark change its figures by themselves. Across them, and a few small changes of the market, the
old eviction count gave 46-48% for `donor_surge` and the new one 21-23%. `successive_surges`, whose
donors evict unread items before they surge, fell from 54-56% to 27-29%. Compare only figures from the same side of that change.

Two symptoms were no faults of the market:

- **`mixed_fleet`'s donors.** All prefilled sessions expire within one second, and that second falls differently in each
  system's run. Session tenants that had evicted nothing differed from `off` by -1.28 to +0.95 points, and
  those that had evicted differed no more.
- **`carts`.** Idle memory covers it only in the optimum, which has no overhead and frees expired items at once. A cart tenant
  there needs 79 pages, and here it evicts below 93. The fleet then needs about 495 of its 480 pages. Its first page comes
  late because expired items first make room for 0.2 to 0.4 s, in which it evicts nothing.

Failed: **recalling against any cheaper offer.** In `carts`, donors that bid 28 stayed short while carts asked 1 to 8 on
other servers. Letting them recall one page for each such offer cut the worst donor from 4.4 to 2.0-3.3 points. But where memory
is really scarce, the borrower wants those offers too. `cliff` fell from 91.3-95.9 to 90.6-92.4%, with the same pages going
back and forth. Even idle offers of up to 3 pages did that, and are now ignored for this purpose.

### Gain where memory is scarce

| Change, each on top of the last kept one | `cliff` | `donor_surge` | `successive_surges` |
| --- | --- | --- | --- |
| Before | 91.3-95.9 | 94.8-95.6 | 94.2-95.4 |
| Most changes of the last section | 92.4-93.1 | 94.6-95.4 | 94.4-95.6 |
| Twice the price for a nearly crossed cliff, with a power-law extrapolation | 92.4-95.0 | 94.1-94.4 | 94.6-95.1 |
| Also no slack for empty pages, prices that end at the largest distance, and no urgent recall by a slow owner | 95.3-95.8 | 92.4-94.7 | 93.3-93.9 |
| The same without the power law | 94.7-95.6 | 95.1-95.3 | 93.9-94.3 |
| The same at a lower load | | 95.0-96.2 | 94.7-97.1 |
| An owner recalls while its ask, not its bid, exceeds the borrower's ask (dropped) | | 93.8-94.2 | 90.4-96.6 |
| That without the largest distance (dropped) | | 94.4-95.8 | 94.7-96.3 |
| The remaining changes of the last section | 94.9-95.5 | 95.2-96.4 | 95.0-95.8 |
| The changes of the next section | 94.9-96.3 | 95.3-96.3 | 94.8-95.6 |
| The largest distance without the key's own generation (dropped; six runs, after further changes of the cache) | 94.0-96.0 | 95.8-96.3 | 94.5-98.1 |
| Without that again, in six alternating runs | 94.4-96.1 | 95.5-96.7 | 95.0-96.2 |
| The slack of a cliff at its mean price, since the shorter loop kept 2 pages at the doubled one (nine runs) | 95.6-96.5, and once 93.8 | | |

In `cliff`, the shorter loop closed at a fill rate of 100 pages a second. It bought its whole lead at its slack price, took
the longer loop's first pass with it, and left 24 pages empty. The longer loop then stayed 4 to 10 pages short, at a bid
of 125 where each page saved 300 misses a second.

The power law had a fitted exponent, and was accurate: it priced the sale's next page at 100 where the hyperbola said 35 and
the next window measured 95. The surges then missed no more than in the optimum, but kept 7 more pages of unread items,
and the donors lost more than that gained. This is the second time that a better extrapolation lost.

Recalling by the ask kept owners off the remote tier and saved its overhead. But they recalled pages for unread items too,
and the borrower fell up to 50 pages below its optimum.

Leaving the key's own generation out of the largest distance first seemed to gain 0.6 points, but the cache had changed between
the runs. It underestimates a working set by up to 5%, and raised the simulated moves of the next section from 1.19 to 1.27.

What remains in `successive_surges` is overhead. Its eight tenants spend 22 of 488 pages on open segments, indexes and garbage,
at about 100 hits a second each. That is as much as their whole excess over the optimum.

### Moves in a long sale

Simulated, `--servers 20`, as gain captured and pages moved for each net page. The central allocator moves 1.32.

| Change, each on top of the last kept one | 1 hour | 4 hours |
| --- | --- | --- |
| Before | 100.25%, 1.30 | 99.94%, 1.56 |
| The changes above, without the last two rows | 100.27%, 1.28 | 99.93%, 1.48 |
| Average the request rate over a quarter of its stable history, up to 600 s | 100.22%, 1.25 | 99.94%, 1.32 |
| Hold margin 3 (dropped) | 99.07%, 1.22 | |
| Margin 1.5 (dropped) | 100.08%, 1.20 | 99.75%, 1.24 |
| Margin 2 and hold margin 1.5 (dropped) | 99.55%, 1.13 | 99.00%, 1.14 |
| Margin 2 and no hold (dropped) | 99.82%, 1.15 | |
| Margin 1.75 and no hold; for the 4 hours, only where the payback takes 120 s | 100.28%, 1.18 | 99.55%, 1.19 |
| Final, with the slack of a cliff at its mean price | 100.31%, 1.18 | 99.60%, 1.203 |

[Margins](#margins) says that the extra moves are not noise. That was half wrong. In 4 hours, 490,000 pages went to early buyers
that were outbid later, and 440,000 went back and forth between the largest tenants. Their prices followed a request rate that
was averaged over 30 s, while a page took 500 s to pay back.

The hold margin was the expensive way to damp that. It was in force for most tenants, so it acted as a margin of 2.5 for
some and 1.25 for others. One margin of 1.75 for all slow pages replaces it and its state, and saves a quarter of the
messages. It costs 0.4 points of gain in the 4-hour sale and none in the shorter ones. The hold's last commit is the parent
of "Replace the hold time by a margin that rises with the payback time".

## Where it stands

docs/benchmarks.md has the figures. In `cliff` the optimum knows both loops in advance, and takes their memory from the donors
at once. The market cannot tell the longer loop from a scan until its second pass, which costs 2.5 to 3 points.

`carts`, `large_values`, `correlated_spike`, `no_idle_memory`, `drifting_hot_set`, `small_values`, `concentrated_idle`,
`mixed_fleet`, `successive_surges` and `ecommerce` were meant to be held out, but were examined to find the faults above, so
they no longer are. `uneven_shortage`, `drifting_feeds` and `three_loops` were written before the work on scarce memory, and
`ticket_release`, `rolling_peaks` and `batch_and_sale` before that on the last misses. None of them was run during that
work.

Of the three new ones, `batch_and_sale` then captured 94.5 to 94.7%, and `rolling_peaks` evicted up to 2.1%. `baseline` does
as well as the final code on `ticket_release` and `rolling_peaks` (100 and 99%), so neither tests this work's gain. All
three are still unexamined.

## Workloads generated at random

To test for overfitting, a script drew 18 sales: 4 to 8 servers, 1 to 3 surging tenants, values of 200 B to 30 KB, up to 500 us
of latency, and random skew, drift, writes, deletes, scans and TTLs. Each ran once at aa7988a. `fleet` read less than pooled
memcached in all of them, and captured 95.9% or more of the optimum's gain in 17. In the last the optimum gained 4.1%, and
`fleet` 3.5%.

`near_fit` captures about 80%. Its tenants need 74 pages where the optimum has 71, and those with 20 KB values keep whole
pages as segments. They also exchange about 12 pages several times in 16 s, although their curves are equal. That costs 1 to 3
points, as mode `local` shows. Noise in curves of only 5,000 keys is the likely cause, which I did not isolate.

## Random fleets before 0.4.0 (simulated)

`memtide-sim search fleet`:

| `--first-seed 3000000 --seeds 500`, before 0.4.0 | |
| --- | --- |
| Fleets that read at most 1.01 times as much as with trading off, plus 0.1% of the gets | 499 |
| Fleets in which a tenant lost young items while idle pages were on offer | 0 |
| Reads against trading off, geometric mean | 0.35 |
| Share of the optimum's gain: median, and first quartile | 100.0%, 97.3% |
| Hits that tenants lose for every 100 that others gain | 1.7 |

## 1,000 servers before 0.3.0 (simulated)

`memtide-sim market --servers 1000 --seconds 900` ([model](../tools/README.md#the-market-at-full-size)):

| | memtide | Central allocator | MemExchange model |
| --- | --- | --- | --- |
| Database reads, as a share of static allocation's | 0.542 | 0.548 | 0.552 |
| Pages moved for each page of net change | 1.09 | 1.21 | 1.30 |
| Pages that reverse direction in a minute | 0.015% | 0.040% | 0.150% |
| Messages sent per server and second | 19 | | 68,620 |
| Most requests at one lender in one second | 58 | | 160,481 |
