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
