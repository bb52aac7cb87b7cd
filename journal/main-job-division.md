# Why `triple_load` reads 40% more than the optimum

On 4 servers over loopback, 29aa4e5 read 2.58 million where the optimum reads 2.25, and 0.28 of the excess of 0.33 is in `triple_load` (measured, one run).

## It is the division of memory

| In `triple_load` | Storefronts: MiB each; reads | The 15 busy tenants: MiB each; reads |
| --- | --- | --- |
| Optimum | 495; 529,000 | 64; 121,000 |
| Real processes | 319, with overhead; 927,000 | 120, with overhead; 127 |

The market on exact LRU caches (`memtide-sim workload`) reads 2.47 million, so two thirds of the excess arise without the real cache. The rest of this entry is simulated, from one seed.

| Millions of reads | The main job | With 300 s of recovery | With that, and a peak of 250 s |
| --- | --- | --- | --- |
| The market | 2.474 | **2.495** | 10.15 |
| Without overhead pages | 2.425 | | |
| Without the refill cost | 2.474 | | |
| Without protection | 2.363 | 2.576 | 8.29 |
| Without both | 2.276 | 2.616 | 8.03 |
| Without both, with a margin of 1.1 and no price for idle time | 2.259 | | |
| The market, with `idle_age = "10s"` | 2.276 | | 8.02 |
| The optimum of each phase | 2.253 | 2.586 | 7.82 |

The busy tenants are loaded by writes, and have 1% of updates. Some of those are always unread, so every page is younger than a protected item, and none is for sale.

## Decision: the default stays

- **For the job as it is, the optimum's gain is an effect of where the job ends.** The busy tenants must refill 43 MiB each afterwards, which no phase counts. With a recovery, the market
  reads 3.5% less than that optimum, and every variant that sells their pages reads more. Wrong guess: that the refill cost was counted twice.
- **For a long peak the protection is a real cost: 22% more reads.** But by its requests alone, such a tenant is a session store with 100 reads for each write, whose sold items no database refills.
  So the operator says which it is, with the tenant's `idle_age`. That recovers all but 1% to 3% of the optimum.

## Not built

Protecting the bytes of the unread writes, and not their LRU distance, would sell a busy tenant's read items by default. Its gain is at most the row without protection. It needs the cleaner to keep
unread writes at any age and under any overload, where it now drops survivors. It would also sell sessions that have been read and are idle, which today's rule keeps as a side effect.

## What is left without a protected item

The optimum honours floors, so floors of 112 MiB on the busy tenants give a limit that sells nothing of theirs. All rows are for 4 servers, in thousands of reads.

| | `second_wave` | `donor_surge` | `triple_load` |
| --- | --- | --- | --- |
| The optimum | 826 | 298 | 653 |
| With those floors | 826 | 306 | 801 |
| The market on real caches (simulated, 46988500) | 838 | 342 | 933 |
| 400 machines, divided by 100 (measured, 50790213) | 859 | 386 | 1,230 |

So of the excess of 88 in `donor_surge`, 8 are protection, 36 are the market and the caches, and 44 arise only on the real fleet. The division among equals is not the cause: the five storefronts end with 309 to 332 pages.
They lack the pages that the others keep beside their items: a busy tenant holds 120, and a cold one 36 for a floor of 32.

Five of the busy tenant's are empty, and by design. Three take a burst of protected writes until a recall returns pages, and two keep a page from moving back and forth. Selling them would gain about 4% of the job's reads (extrapolated).
They stay, since they guard against lost items, and since they are 4% only of a tenant of 128 pages: in one of 34 GB they are nothing.

## Sharing lenders

Each tenant spread its pages over eight lenders of its own. It now prefers the idle pages of those that its server already uses, also for replicas, and keeps its own limit for each lender and rack.

| `scarce_fleet.toml`, simulated | Lenders of the median surging server, at 20, 40 and 80 s | Thousands of reads |
| --- | --- | --- |
| Before | 11, 33, 36 | 581.8 |
| After | 3, 12, 17 | 581.8 |

The price is that one lender's crash now affects several tenants of a server, each by no more than before. The effect on latency and on the control thread was not measured, and needs real machines.
