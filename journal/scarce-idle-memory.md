# Refused requests once idle memory has run out

On 400 real machines 83% of 4,500 lease requests a second were refused, and a surging server's control thread took 0.22 cores. With the new wait rules, 100 real machines
still had 84% and 0.14. The targets are under 25% and under 0.05 cores, with no more database reads. All further figures are simulated, from one seed each.

## Reproducing it

`memtide-sim workload`, whose caches are ideal LRUs, had 5.5% refused for the main job on 100 servers. `memtide-sim run` on 16 servers had few refusals. It takes real caches
and a fleet larger than a server's sample of offers: `tests/sim/workloads/scarce_fleet.toml` at db2d6f4, 2 minutes of CPU. The counts below start at 10 s, as idle memory runs out, and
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

## On real processes

That rule left 49% to 82% refused on 100 machines. 72 real servers on 5 CPUs reproduce it, with the workload above in the main job's order of phases: 48% to 60% from `donor_surge` on. A log of each outcome showed what the
simulator had missed.

- **The rule aimed at 75%.** A grant offset three refusals, so a server backed off only above that share.
- **Live pages.** A third of the requests were by tenants under notice, which at once outbid another borrower at their current lenders. The rule did not cover those.
- **Offers of one or two pages,** which a cache empties for a moment, were refused in 9 of 10 cases.

| Measured, one run each | Refusals a second, from `donor_surge` on | Share | Surging server's control thread, cores | Reads |
| --- | --- | --- | --- | --- |
| Before | 19 to 163 | 50% | 0.021 to 0.057 | 509,732 |
| A refusal offsets four grants; one request at a time; pauses of up to 4 s, also for live pages | 4 to 19 | 70% | 0.019 to 0.036 | 506,704 |
| **Also no small offers from gossip** | 2 to 19 | 52% | 0.017 to 0.024 | 507,292 |

The refusals fell to a seventh, at no cost in reads. **The aim of 25% is missed.** With almost nothing for sale, the few requests that remain are probes, and a longer pause lowers their number and not their share. Servers that
were backing off had about a third refused. The share would fall only if a lender granted standing orders, instead of announcing each freed page to all.

In a profile of 128 servers, 55% of a surging server's control thread was TLS handshakes with new lenders. That host's OpenSSL configuration prefers P-384, at 1 ms for each operation, which memtide does not override.
On 4 servers the thread takes 0.03 cores, of which 14% were lookups for the sample of unread writes, now removed. The 400 machines were not measured again.

A tenant counts as filled after misses by its counters since its start, so carts beside a larger catalog back off too.

Replaced tests: the four of `RefusalHistory` in `herding_test.cpp`, which pinned the former scores and exempted live pages.

## Asking only with a good chance

`scarce_fleet.toml` now has 72 servers and the main job's order of phases, and reproduces the share in the simulator too. Without its `link`, `memtide-bench run` takes it. A log of each outcome showed that **a request is triggered by
the very staleness that defeats it**: a buyer asks when its rising bid passes a price up to a second old, which has risen too, or when it sees the few pages that all of that lender's borrowers see. A pause lowers the number
of such requests, and not their share. Standing orders were not built: an order that is never filled is a refusal under another name.

| Simulated, from `donor_surge` on; cumulative | Refused, of all | Thousands of reads |
| --- | --- | --- |
| Before | 218 of 375 | 581.2 |
| For a minute after a refusal, ask only within 110 ms of the lender's statement | 130 of 396 | 581.3 |
| No offers of one or two pages, and a bid of 1.15 times the price | 33 of 111 | 581.7 |
| 1.3 times | 25 of 113 | 581.7 |
| One request of a server at a lender; gossip does not undo what a renewal has said | 11 of 82 | 581.5 |

That version (5ff9495) was wrong for fast surges, where a second's wait is a tenth of the misses: `cliff` read 292 and 565 thousand, and `batch_and_sale` 266 and 292. The wait was the cause, and the margin was not.
So the rule now spares a request that gains over 1% of its tenant's gets; 0.5% and 2% gave the same. With that bound it also applies to live pages before any refusal.

| Measured on 8 CPUs, one run each, from `donor_surge` on | Refused, of all | Surging server's control thread, cores | Thousands of reads |
| --- | --- | --- | --- |
| 72 servers, db2d6f4 | 225 of 383, 59% | 0.014 to 0.018 | 584 |
| 72 servers, c3489f9 | 15 of 61, 25% | 0.019 to 0.020 | 594 |
| The main job at its full rates on 8 servers, c3489f9, on a busy machine | 13 of 27, 48% | 0.016 to 0.026 | |

Other runs of the 72 read 583 to 593 thousand, with and without the rule. An intermediate build on a starved machine had 41% refused, as prices swung tenfold. The 8 servers' requests all fell in `triple_load`, in whose first
second every price triples. So **the aim of 25% is only just met, and not everywhere**. The control thread's 0.07 cores on real machines did not occur on loopback: at 0.026, 30% was system calls and 14% the shadow queue, and no other function had 4%.

The first remote page comes 6.5 s into the main job's surge, and that looks like need and not delay: the tenants start 22% empty beside neighbors with idle pages, which go first, and at most 0.1% of that phase's misses are evictions.

## The five workloads that 0.3.0 made worse

| Thousands of reads | `uneven_shortage` | `no_idle_memory` | `near_fit` | `cliff` | `batch_and_sale` |
| --- | --- | --- | --- | --- | --- |
| Exact LRU caches (simulated): 898d004 | 296 | 259 | 66 | 227 | 198 |
| Before this change | 296 | 259 | 66 | 309 | 232 |
| The same without protection | 296 | 259 | 66 | 234 | 197 |
| Real caches (simulated): before | 291 | 249 | 70 | | |
| Never in LRU order | 253 | 225 | 73 | | |
| **In LRU order only with items that earn no hits** | 253 | 225 | 71 | | |
| Real processes (measured, one run): 898d004 | 258 | 230 | 68 | 180 | 187 |
| With that change | 258 | 223 | 75 | 192 | 209 |
| And with the new space manager | 256 | 226 | 75 | 218 | 214 |
| c3489f9, two runs | 256, 255 | 224, 224 | 75, 74 | 191, 199 | 200, 200 |

The first two evicted in LRU order whenever they held items older than `idle_age`, although those still earned hits and so were not cold to the market. Requiring only that no reuse lies beyond the held bytes failed
`ColdItemsAreEvictedBeforeYoungOnes`. `cliff` and `batch_and_sale` pay for the protection of the pages that are younger than an unread write, which [stays](main-job-division.md). The loss of `near_fit` is in
the cache and not in the market, and no protection explains it; its cause was not found.

## Deferred requests stalled the demo

The rule was tuned on the main job and the matrix, and nobody ran the demo. Measured on real processes, it read 0.32 of static memcached instead of 0.115: the storefront stopped at 107 MiB, where it needs 170,
beside 50 MiB of unread items. Of 19 runs with the rule, 18 stalled for all or part of the sale.

| Variant, one run each | Database reads/s, 15 s into the sale |
| --- | --- |
| Unchanged | 2,060 to 2,190 |
| Replicas off | 2,230 |
| First copies not spread | 1,910 |
| No request deferred | 518 |

The first remedy deferred requests only in fleets of 64 or more. Its guess was wrong: that the buyer plans at a fixed phase to its lenders' statements, so that each is outdated.

`memtide-sim run` reproduces the stall, and a log of each deferral showed the cause. **A candidate that is never asked still set the price limit.** Three lenders had one or two idle pages, which a refused buyer
ignores. But their price was the lowest, so every live page was above the limit, also at the buyer's own server. Those lenders' own live pages were hidden too, since a supply with idle pages stated no price.
A gossiped price that is too old to be asked for, and that no renewal restates, hid other pages in the same way.

Now such a supply also states the price of its next page, and a buyer that ignores the idle pages uses that one. An outdated live offer of a new lender is no candidate. The gate is deleted.

| Simulated, one seed | The demo's reads, thousands | `scarce_fleet.toml`: refused from `donor_surge` on | Its reads |
| --- | --- | --- | --- |
| No request deferred | 30.5 | | |
| The former rule, at any size | 54.6 | 10 of 60 | 581.7 |
| With the price of the next page | 30.5 | 33 of 171 | 581.8 |
| And shared lenders. Outdated offers of new lenders are all asked. | 30.5 | 85 of 234 | 581.4 |
| They are all ignored | | 33 of 161 | 581.7 |
| **Idle ones are asked, and live ones ignored** | | 41 of 166, 25% | 581.8 |

Ignoring idle offers would buy live pages beside idle ones. On real processes the demo reads 0.115 of static memcached (one run). The stall cost the scarce fleet no reads, so it probably cost none on 400 machines.

## The five workloads again

Measured at 46988500, all five at once on a loaded machine. The first row is the earlier measurement.

| Thousands of reads | `uneven_shortage` | `no_idle_memory` | `near_fit` | `cliff` | `batch_and_sale` |
| --- | --- | --- | --- | --- | --- |
| 898d004, one run | 258 | 230 | 68 | 180 | 187 |
| Three runs | 256, 257, 259 | 226, 225, 225 | 73, 74, 73 | 196, 201, 206 | 220, 222, 217 |
| Unread writes are not protected | 256, 255 | 222, 223 | 67, 68 | 198, 230 | 212, 208 |
| Nor are fills | | | 70 | 196 | 203 |

- The first two are within the target of 2%.
- **`near_fit` pays its 8% for the protection of unread writes,** which are 30% of one group's requests. That corrects the earlier finding that no protection explains it.
- **`batch_and_sale` pays about 4% for that protection,** and more is unexplained. It depends on the load: four runs beside two others read 195 to 208. The market before the correction read 203 to 215 in the same runs.
- **No protection explains the 11% of `cliff`** on real processes, although it does on exact LRU caches. Its runs differ by more than that, and the cause was not found.

## `cliff` and `batch_and_sale` on quiet CPUs

Measured at 5210d8dc with one load generator for both commits. They ran at the same time, each on four reserved CPUs, which they swapped after each run. Cells are thousands of reads: the median and the range.

| | Runs | `cliff` | Its short loop | Its long loop | `batch_and_sale` | Its batch job |
| --- | --- | --- | --- | --- | --- | --- |
| 898d004 | 6 | 184 (180-195) | 45 | 64 | 189 (186-193) | 69 |
| 5210d8dc | 6 | 241 (223-392) | 62 | 108 | 202 (197-213) | 82 |
| No protection | 3; 7 | 229 (223-796) | 63 | 90 | 205 (193-210) | 89 |
| No request deferred | 4 | | | | 207 (200-210) | 92 |
| First copies not spread | 3 | 228 (211-244) | 60 | 85 | 201 (199-212) | 84 |
| 898d004, with 3 MiB more in the fleet | 4 | 180 (178-180) | 44 | 62 | | |
| 5210d8dc, likewise | 4 | 197 (183-209) | 63 | 60 | | |

**The gaps are real: 31% and 7%.** Load did not cause them, and neither does protection, which corrects the 4% above. The other tenants read about the same at both commits. The time series show four mechanisms.

1. **The long loop no longer fits, which costs about 45 thousand.** The other tenants are at their floors, so the loops share 272 pages. At 898d004 the long one has no miss with 155. Now it needs 156 or 157, and is left 154 or 155, since the short one
   keeps 117 instead of 115. With 3 MiB more in the fleet, this part is gone. Two additions of this release account for 0.8 of a page in the long loop and 1.0 in the short one (calculated): 16 bytes of directory for each borrowed
   record, and three more slots in reserve for remote compaction. Without that reserve alone, three simulated seeds read 5 to 11 thousand less.
2. **Both loops get a part of the first idle pages, which costs 17 thousand.** They start to borrow 70 ms apart. At 898d004 the short loop took nearly all, 138 to 145 pages, in 8 of 10 runs, and fitted on its first pass. Now it has 57 to 104
   of the 115 that it needs, and evicts 22 thousand items instead of 2, while the long loop's pages earn nothing either. A first pass looks like a scan, so no price tells them apart. Spreading was the wrong guess, and the change that split them was not found.
3. **The batch job gets its pages about half a second later, which costs 13 thousand.** During its first pass it holds 48 to 51 pages instead of 58 to 65, since the busy tenants have taken 4 to 8 idle ones beyond their size. Three seconds after its start it has
   65 to 93 instead of 105 to 133, so it evicts 43 thousand items instead of 32. From then on both commits divide the memory alike. None of the three variants removes the delay, and its rule was not found.
4. **A loop that almost fits can miss every get.** That is the 392 and the 796: 2 of 16 runs, and none of 10 at 898d004. See below.

### An open bug: the fallback to LRU sustains itself

The eviction policy falls back to LRU when its sampled LRU hits more than the cache. If a loop fits that estimate and just exceeds the real cache, LRU evicts each item shortly before its read. The estimate still hits, so the regret
is renewed in every epoch. In both real runs the tenant's pages stayed the same while it missed nearly all gets, until the sale ended.

| Simulated `cliff` | Epochs in the fallback, of those above 100 MiB | Thousands of reads | Without the fallback |
| --- | --- | --- | --- |
| Seed 16 | 63 of 90 | 285 | 239 |
| Seed 3, no request deferred | 76 of 103 | 309 | 236 |
| Seeds 4 to 18, but 16 | 3 to 9 | 204 to 265 | |

The real runs were not traced, so their cause is inferred from these. A remedy would be to ignore the regret that accrues during a fallback, since it then measures the estimate's error. That changes the guard of every workload, and was not tried.
Its expected failure, in `tests/sim/test_loops.py`, runs seed 16.
