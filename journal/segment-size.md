# Segments smaller than a page

Problem: six of 16 workloads captured under 95% of the optimum's gain, all of them short of memory and made of tenants
of 16 to 150 pages. Each tenant had about 3.5 pages without items: the cleaner's spare, half of each open segment, a page
kept ready for writers, and the index's rounding. With 128 KiB pages `cliff` rose from 80% to 91%, which showed that this
mattered. At production size it does not.

## Options

| Option | Result |
| --- | --- |
| A smaller default page | Not built. Values of 1 MiB would need chaining, and a tracker would have 2 million pages. |
| Copy the victim to a heap buffer, to drop the spare | Not built. It moves one page out of the pool and saves no RSS. |
| Clean a page just ahead of the head that reuses it | Not built. Three half-cleaned victims at once, and a survivor can overlap its own destination. |
| Blocks of 1/8 page, only for tenants without remote pages (168ed0b) | Unused pages, index included: 3.5 to 1.7 |
| Blocks for probation and main beside whole overflow pages (chosen) | A borrower's unused pages, index apart, in five replays: 5.0, 5.7, 4.4, 5.5, 2.8 to 4.1, 3.8, 3.9, 5.1, 2.3 |
| Blocks in leased pages too | Not built. It would save about 1.2 more pages a borrower, for 8 times the transfers and segment ids, writes at an offset, and read-backs to assemble whole pages. |
| An index in blocks while it is smaller than a page (chosen), with the least compaction threshold at 0.02 instead of 0.03 | A donor of 22 to 28 pages holds 0.8 to 1.7 MiB more. Its blocks cannot move without the shard locks, so there is at most one for every four pages. |

What made blocks cheap: the index addresses a segment by id, so a sealed block moves with one copy and one pointer
store. To release a page, the cleaner frees any eight blocks by its usual policy, and at most seven others move.

On real processes, seed 2, one run each, with the compaction changes of journal/compaction.md and no change of the market:

| Gain captured | `no_idle_memory` | `cliff` | `donor_surge` | `correlated_spike` | `drifting_hot_set` | `carts` |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 85% | 80% | 90% | 92% | 94% | 94% |
| Blocks without remote pages | 112% | 87% | 93% | 95% | 96% | 95% |

## Wrong guesses and bugs

- I first judged blocks not worth it for borrowers, at 1% of their memory. Each page is worth the same marginal price
  wherever it is, and nine borrowers' overhead was most of what `correlated_spike` still lost.
- Tenants that had been made to give up pages then borrowed one to three back, which cost them more than it brought. The
  market now charges the first remote request for the tier's overhead.
- A tenant of four pages could not release its last remote pages: its open heads pinned every page, so no spare became
  whole. One run in 16 of the concurrent model test showed it. Heads are now sealed whenever the spare is missing, and
  160 runs passed.

- Compacted probation items shared the writers' open segment. With a block as the spare, saturating writers filled it
  first, and a tenant that was a quarter full evicted about 2,000 items a second. The cleaner now has its own segment.

- A writer could still take the spare, if others took the free space just after it had found the cleaner idle: 2 items were
  evicted in one of 800 runs. It now does so only when nothing can be cleaned.
- The cleaner's own segment was never sealed while no garbage arrived, so its items never aged. It is now sealed when it is the oldest.
- A writer waited for an entire release of pages, and its set would have failed after 2 s of a large one. Writers and
  releases now alternate, page for page.

## Small tenants beside memcached

Twelve tenants of 64 MiB, each alone on a server and with different traffic, ran once without trading beside memcached at
equal resident memory. Nine read the database at most as often, and three more often: 1.44 times with 4 KiB values, 30% writes
and a working set of 72 MiB, 1.17 with 20 KB values, and 1.12 with 90% writes. A tenant of 32 MiB with 20 KB values had 1.05.
memcached got about 5 MiB more for each tenant, to match memtide's process overhead, and these curves are steep. That and the
overhead pages are the likely cause, which I did not isolate. With trading, the twelve together read 0.63 of memcached's.

## Values near the page size

A record does not span segments. Value bytes as a share of RSS, after 1 GB of sets into 512 MiB, in one run each:

| Values | 1 MiB pages | 4 MiB pages | memcached |
| --- | --- | --- | --- |
| 30 KB | 94% | 94% | 85% |
| 100 KB | 92% | 93% | 94% |
| 100 KB, sigma 0.3 | 91% | 94% | 85% |
| 60 KB, sigma 1 | 87% | 93% | 82% |
| 300 KB, sigma 0.3 | 80% | 92% | 75% |
| 360 KB | 67% | 90% | 68% |
| 550 KB | 51% | 87% | 98% |
| Uniform up to 1 MB | 72% | 87% | 84% |

Chained records would fix the last rows, at the cost of a remote hit of several reads and of values that are not contiguous.
They were not built, since `page_size` gives most of the gain. The unused ends also explain the evictions in `large_values`:
the donors were at their working sets, and the tenant's 266 pages held less than its 260 MiB of items.

## Costs

A full tenant evicts up to one page to start its first overflow segment. The unused end of a block is half a record, so
tenants with records of more than some kilobytes keep whole pages, as does any tenant while it holds a record larger than
a block.
