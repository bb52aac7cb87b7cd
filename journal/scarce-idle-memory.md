# Refused requests once idle memory has run out

On 400 real machines 83% of 4,500 lease requests a second were refused, and a surging server's control thread took 0.22 cores. With the new wait rules, 100 real machines
still had 84% and 0.14. The targets are under 25% and under 0.05 cores, with no more database reads. All further figures are simulated, from one seed each.

## Reproducing it

`memtide-sim workload`, whose caches are ideal LRUs, had 5.5% refused for the main job on 100 servers. `memtide-sim run` on 16 servers had few refusals. It takes real caches
and a fleet larger than a server's sample of offers: `tests/sim/workloads/scarce_fleet.toml`, 2 minutes of CPU. The counts below start at 10 s, as idle memory runs out, and
came from a temporary log of each outcome. The command's own totals also include the prefill, in which all tenants fill within milliseconds and 11,780 requests are refused.
That burst is not fixed.

## Causes

- **Stale offers of idle pages.** 99% of the refused requests were for idle pages. Such an offer lives for 15 s and has priority in every cache of offers, while its withdrawal competes
  for 8 places. The backoff is for each tenant and lender, so a large fleet always has another stale offer to try.
- **Pages under notice** exempt a tenant from thinning and from the pause between attempts. Under scarcity most surging tenants have some.
- **Lenders that are unreachable for a moment.** Their whole lease counts as under notice, so the tenant buys replacements, and then returns them as new small offers. This
  appears with `--link-bandwidth 12Mbit/s --cpu-slowdown 30`, which had 84% refused at 15 to 20 s. On the real machines the share jumped from 3% to 81% when 20 lenders were frozen.

## Trials

"Slow" is 72 servers for 21 s on that slow link. Cells are refused requests, of all.

| Variant | 128 servers | Reads | Slow | Reads |
| --- | --- | --- | --- | --- |
| Before | 6,706 of 8,860 | 708,625 | 5,050 of 7,155 | 356,457 |
| After 3 refusals in a row, ignore older offers, except under notice | 3,792 of 5,927 | 708,827 | 4,899 of 7,208 | 356,185 |
| The same, also under notice | | | 3,298 of 5,339 | 356,187 |
| A grant offsets 3 refusals; only recalls with a deadline are exempt | 3,987 of 6,112 | 708,929 | 3,225 of 5,401 | 356,268 |
| With a backoff for the whole server | | | 2,919 of 4,925 | 356,183 |
| With it, and no exemption | 706 of 2,844 | 709,032 | 2,604 of 4,549 | 356,214 |
| **With it, only for tenants that are filled after misses** | **654 of 2,889** | 709,134 | 2,822 of 4,672 | 356,483 |

The last is adopted. Carts, loaded tenants and reservations behave as before, and so does every fleet of under 64 servers. The rule changes which lenders are asked, and not what a lender sells.

Wrong guesses. Exempting the tenants whose pages are mostly protected writes changed nothing: with 1% of writes, every page younger than an unread write counts. Leaving a slow
lender only for an offer that can hold the lease changed nothing either, since those leases were unreachable and not slow.

## What is left

- The share is 23% on a healthy network, and still 60% on the slow one. The third cause needs its own fix: no replacements for a lender until it has been unreachable for longer.
- Reads rose by 0.07% and 0.01%.
- The control thread's CPU was not measured on real machines. In a profile of 32 simulated servers, applying the estimator's events and planning took about equal shares, and
  control messages a fifth of either. The simulator has no TLS handshakes, which each request to a new lender needs.
- A lender still lists every lease for each request.
- A tenant counts as filled after misses by its counters since its start, so carts beside a larger catalog count too.
