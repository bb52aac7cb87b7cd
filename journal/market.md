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
| None | 100.8% | 1.15 | 0.002% | 42 | 76 |
| `--no-credit` | 101.1% | 1.19 | 0.008% | 42 | 51 |
| `--no-extrapolation` | 100.7% | 1.16 | 0.010% | 41 | 63 |
| Neither | 100.5% | 1.16 | 0.012% | 38 | 52 |
| `--lenders sampled` | 100.8% | 1.15 | 0.009% | 50 | 75 |
| `--lenders cheapest` | 100.7% | 1.14 | 0.004% | 47 | 82 |
| `--margin 1` | 100.8% | 1.20 | 0.024% | 45 | 70 |
| `--hold-margin 1` | 100.8% | 1.37 | 0.114% | 27 | 70 |
| Both margins 1 | 100.8% | 1.79 | 0.839% | 32 | 70 |

The gain is insensitive to all of these. Zipf traffic proves its gain within seconds of a spike that lasts minutes.
Lender selection matters little, because gossip already shows each server a different sample. Preferring current lenders
saves a sixth of the messages. The hold margin is what keeps the moves under 1.2, at the cost of more messages.

Credit matters for loops. Real processes, with enough idle memory (`one_sale` with donors of 96 MiB, `cliff` with donors
of 128 MiB), database reads:

| | Zipf sale | Two loops |
| --- | --- | --- |
| Defaults | 114,250 | 75,250 (100% captured) |
| No credit | 114,272 | 146,622 (93%) |
| No credit and no extrapolation | 114,251 | 147,298 (93%) |

Extrapolation was expected to be essential and is not. Its only visible gain is under scarcity: `mass_spike` captures
95.2% with it and 93.9% without, which is within the noise of single runs. It stays because it gives a surge a price
before its frontier reaches its size.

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

## Where it stands

At commit f780ab5, two or three workloads at a time beside static and pooled memcached:

| Workload | Reads against static | Gain captured | Pooled memcached |
| --- | --- | --- | --- |
| `one_sale` | 0.194 | 100.0% | 88.7% |
| `scan` | 0.535 | 99.4% | 84.0% |
| `mass_spike` | 0.453 | 95.2% | 54.1% |
| `donor_surge` | 0.410 | 89.4% | 83.1% |
| `cliff` | 0.242 | 85.5% | 3.8% |
| `small_values` | 0.243 | 100.0% | -22.9% |
| `concentrated_idle` | 0.320 | 99.9% | 85.5% |
| `drifting_hot_set` | 0.301 | 94.6% | 87.6% |
| `mixed_fleet` | 0.458 | 94.1% | 93.6% |
| `correlated_spike` | 0.608 | 93.8% | 71.7% |
| `large_values` | 0.117 | 93.7% | 52.0% |
| `carts` | 0.474 | 93.0% | 79.4% |
| `no_idle_memory` | 0.792 | 85.7% | 60.2% |
| Twitter trace | 0.720 | 100.0% | 27.4% |
| E-commerce trace | 0.151 | 98.7% | 84.4% |

The first five were used for tuning. `carts`, `large_values` and `correlated_spike` were meant to be held out, but were
examined to find the faults above, so they no longer are. In `no_idle_memory` trading makes no difference (240,578 reads against 239,867
with trading off).

The workloads under 95% are mostly those in which memory is scarce. The optimum has no page overhead, while a tenant here
loses 3 to 4 of its few dozen pages; the same sale and loops capture 100% once the donors are larger. That overhead is the
likely cause, but it has not been isolated: a run with 128 KiB pages was spoiled by timeouts. In `cliff` the longer loop
also loses its first pass to the shorter one, which proves its gain earlier.
