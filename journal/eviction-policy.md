# Eviction policy

Problem: the policy of 0.1.0 (at the end of this file) had a rule for each benchmark, and lost badly beside them. It measured
only resident items, so a class that it evicted early was never seen to be read: values that were written once and read once
missed 98% for good, where LRU missed none. Of 291 generated workloads, 42 missed more than 1.05 times LRU at 90% of the memory
plus 0.2 points, and 19 more than 1.15 times plus 1 point.

Conclusion: give each class and size a lifetime, chosen by hits per byte and epoch from a sample that follows evicted keys too.
Start at LRU's lifetime, leave it only on significant evidence, and return to it when a simulated LRU does better. It has 12
tuning constants (`parameters.h`), none in seconds.

On 997 fresh seeds (`memtide-sim search --first-seed 1000000 --seeds 1000 --max-size 6GiB`, run once; three larger tenants were skipped), 996 are
within the first bound and all within the second. The geometric mean is 0.90 of LRU's misses at equal memory (0.1.0: 1.05), and 0.98 in the first turnover
after a change (1.12), where five of 505 exceed the second bound. In 16 runs of the three traces, the misses range from 5% fewer than under 0.1.0 to
1.4% more (Twitter with borrowed pages, whose items now have a tag).

## Method

All figures are simulated. *The model* is the policy on an ideal mechanism: exact deadline order, no segments and no overhead.
*The cache* is the production code on an in-memory network. Both replayed 26 synthetic workloads at 16 MiB and the three traces at
seven sizes, and the figures are misses divided by those of an exact LRU with the same bytes an item. The model also ran seeds 1 to
1,000 of `memtide-sim search` with 95% of the memory. Only those seeds were used for tuning. Two runs of one workload with other
hash seeds differ by about 0.01, and loops and changes by up to 0.1.

| Workload | 0.1.0 | Miniature simulations, model | Lifetimes, model | Lifetimes, cache | Three quarters remote |
| --- | --- | --- | --- | --- | --- |
| Zipf 0.7 | 0.89 | 0.88 | 0.86 | 0.87 | 0.88 |
| Zipf 0.8, 63% fits, from empty (as in the demo) | 0.99 | 0.96 | 0.94 | 0.98 | 1.00 |
| Uniform | 1.03 | 1.00 | 1.00 | 1.07 | 1.11 |
| Sizes of 50 B to 1.6 KB | 0.65 | 0.76 | 0.63 | 0.63 | 0.65 |
| Sizes of 20 B and 7 KB | 0.28 | 0.72 | 0.34 | 0.32 | 0.33 |
| Log-normal sizes, sigma 2 | 0.36 | 0.67 | 0.37 | 0.35 | 0.35 |
| Zipf beside a scan | 0.55 | 0.53 | 0.47 | 0.44 | 0.45 |
| Large items beside a scan of small ones | 1.64 | 0.98 | 0.02 | 0.01 | 0.01 |
| Loop, 80% fits | 0.25 | 0.24 | 0.21 | 0.26 | 0.31 |
| Loop, 50% fits | 0.58 | 0.61 | 0.55 | 0.56 | 0.65 |
| Loop, then Zipf | 1.17 | 1.68 | 1.04 | 1.13 | 1.21 |
| New hot set | 1.01 | 1.46 | 1.10 | 1.07 | 1.06 |
| 50% writes | 1.01 | 0.93 | 0.88 | 0.98 | 1.04 |
| Written once, read once | 7.98 | 1.03 | 1.00 | 1.00 | 1.01 |
| Sessions among Zipf reads | 0.95 | 1.00 | 0.80 | 0.81 | 0.82 |
| Unread writes begin to be read | 1.33 | 1.00 | 0.54 | 0.66 | 0.97 |
| Twitter, 8 MiB | 0.86 | 0.90 | 0.85 | 0.84 | 0.86 |
| E-commerce, 32 MiB | 0.91 | 0.87 | 0.87 | 0.89 | 0.88 |
| Geometric mean of all 33 | 0.89 | 0.87 | 0.67 | 0.68 | 0.70 |
| Seeds over the first and the second bound | | 6, 2 | 1, 0 | | |

**Miniature simulations lost.** Seven sampled caches of 1,000 items ran fixed policies (LRU, probation, by size, two mixtures and two
shares of a loop), and the one with the fewest recent misses decided. That is as good on Zipf and loops. But a fixed list cannot give
each class and size its own lifetime, and an average over a turnover keeps a stale winner after a change. It had neither renewal nor a
regret test, which would narrow the gap, and it needs seven tables. It was a throwaway prototype.

## What each rule gains by itself

In the cache, with two seeds. The last column is from the model, before the trend was added.

| Without | Zipf 0.7 | 20 B and 7 KB | Loop, 50% | New hot set | Loop, then Zipf | Writes begin to be read | Twitter | E-commerce | Seeds over the bounds |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Nothing | 0.87 | 0.32 | 0.62 | 1.10 | 1.14 | 0.55 | 0.84 | 0.88 | 1, 0 |
| The policy (LRU in the log) | 1.01 | 1.00 | 1.00 | 1.00 | 1.06 | 1.05 | 1.01 | 1.01 | 0, 0 |
| The confidence bound | 0.87 | 0.32 | 0.62 | 1.10 | 1.12 | 0.64 | 0.85 | 0.88 | 10, 3 |
| The regret test | 0.87 | 0.32 | 0.62 | 1.33 | 1.36 | 1.30 | 0.84 | 0.82 | 6, 2 |
| Discounting evidence after regret | 0.87 | 0.32 | 0.62 | 1.08 | 1.14 | 0.70 | 0.84 | 0.88 | 1, 0 |
| The trend at great ages | 0.87 | 0.35 | 0.62 | 1.09 | 1.14 | 0.63 | 0.87 | 0.88 | |
| A price for each lane | 0.87 | 0.32 | 0.71 | 1.09 | 1.17 | 0.53 | 0.84 | 0.88 | |
| The spread of long lifetimes | 0.87 | 0.32 | 0.66 | 1.08 | 1.10 | 0.55 | 0.84 | 0.87 | |
| Evidence of four turnovers (one instead) | 0.87 | 0.31 | 0.68 | 1.11 | 1.11 | 0.52 | 0.85 | 0.88 | 1, 0 |

In the model, lifetimes of at most 96 epochs gave 0.67 on the two sizes and 0.65 on log-normal ones, against 0.37 and 0.41 with
renewal. The spread matters more there: 0.37 without it on the loop that fits to 80%, and 0.21 with it. A table of 30,000 entries instead
of 3,500 gained 1% to 2% on Zipf and Twitter. A class for reads in the epoch of the write gained 1% on Twitter.

## What was learned

**Offsets are never positive.** An item is only seen when its segment is cleaned, so protection by a later deadline could not be
withdrawn after a change. With the longest lifetime at offset 0, every stored deadline is at most LRU's, and a fallback is just a table of zeros.

**Failed: offsets straight from the plan.** The horizon grows more slowly than the plan assumes, so short lifetimes fell below the
cutoff and lasted no time at all: 1.25 on the e-commerce trace, and 1.00 with a limit on the growth. Subtracting the measured horizon instead
gave 0.90, but never let it grow in a loop (0.83 and 1.00). Scaling all lifetimes with the horizon keeps both.

**Failed: wide price ranges, and one price.** Lane prices of 0.63 to 1.6 times the mean cost Zipf 0.94 instead of 0.88. With one price,
the classes of a loop are worth the same and took turns, each turn wasting half a lap (0.75 instead of 0.55).

**Failed: credit for earlier gains.** Falling back only once the regret exceeds a quarter of the recent gain is the ski-rental rule. It took
the bursty e-commerce trace from 0.93 to 0.84, and a new hot set from 1.10 to 1.26. A sale matters more. Erasing all evidence at a fallback cost that trace
2% to 5% in the model, and under 1% in the cache. Longer fallbacks gained nothing below a whole turnover, which cost it 10%.

**Failed twice: a prior along the ages.** Shrinking every old bin towards the trend erased the peak of a loop (1.00). Raising only the bins below it
worked, but invented value for small sessions that are never read again, and paid with the lifetime of large ones: four of 982 seeds exceeded the first
bound, with up to 0.9% misses where LRU had none. The trend now needs real reads beyond LRU's lifetime, and all four are within the bound.

**The shadow LRU must hold what the cache holds.** Sized by pages, it included garbage, open segments and remote tags, and the policy fell
back for losses that it had not caused. With live bytes, a loop went from 0.51 to 0.28; without tags, a remote one went from 0.50 to 0.31.

**A fine timing wheel costs more than it gains.** Ten open segments of each kind wasted 4% of a 16 MiB tenant: the demo's traffic missed 1.02, and 0.98 with three.
One gave 1.05 on drift and lost the loops. Choosing open segments by relative instead of absolute deadline gained nothing. Evicting early by an
eighth of an item's own age, instead of a sixteenth of the horizon, took sessions from 0.84 to 0.81. Renewing only items older than 48 epochs lost
the small ones whenever the horizon dipped (0.36 instead of 0.32). Solving only every fourth epoch cost a loop 0.1.

## Cost

The policy takes 130 to 150 KB in a 16 MiB tenant (0.9%), 240 KB at 32 MiB, and at most about 480 KB. On a loaded machine an epoch took 50 to 200
microseconds, and 550 with 16 size bins and every class in use. A sampled event takes about 0.25. Repeated hits within an epoch send none.

## What is left

- Regret is a late signal: it appears only when evicted items are read again, about six epochs after a change. A new hot set therefore misses up to 10%
  more than LRU while it loads, and 1% under the shift detector of 0.1.0. A test of observed against expected reads would be earlier, but fire on every burst.
- A class cannot be shortened before its first items have reached LRU's lifetime, so the gain over LRU takes one to two turnovers of evictions to appear. The
  benchmark workloads are about that long. Replaying the first tenant of 26 of them without trading, seven miss 4% to 15% more than under 0.1.0, five 7% to 23% less,
  and the others are within 3%. `no_idle_memory` is the worst, with 11.6% misses against 10.1%, and LRU's 11.9%; measured from 60 s on, it has 9.5% against 9.4%.
  Without the confidence bound, unobserved ages count as unread: 10.4%, but three seeds exceed the second bound. Confidences of 0.05 to 0.7 gave 11.4% to 11.8%.
- A miss that no set follows also loses the key's later reads. The solver counts only the first, and only the regret test sees the rest.
- Where no policy can gain, as on uniform keys, a 16 MiB tenant pays for 3% of free and open segments. Remote items add a 16-byte tag and up to an eighth of garbage.

## The policy of 0.1.0

Problem: the fewest database reads from a given memory, in a log whose only eviction step is "clean the oldest segment",
with no list update on a hit, and the same quality when four fifths of the pages are remote.

Method: the real cache on an in-memory network, with 64 KiB pages and 16 MiB (8 to 32 MiB for the traces), replaying 0.6
to 5 million cache-aside requests. Each figure is misses divided by those of an ideal LRU cache with the same bytes an
item and no page overhead. All memory is local unless stated. The policy was tuned on these workloads.

| Policy | Zipf 0.7 | Zipf 0.99 | Varied sizes | Drift | Loop | Periodic shift | Carts | Twitter 8 MiB | Unread data, then Zipf | New hot set |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1. S3-FIFO | 0.88 | 0.83 | 0.84 | 1.89 | 1.00 | 1.96 | 7.30 | 0.94 | | |
| 2. 2-bit CLOCK | 0.96 | 0.95 | 0.96 | 1.38 | 1.00 | 1.30 | 1.78 | 0.98 | | |
| 3. S3-FIFO, admission tuned by ghost hits | 0.89 | 0.89 | 0.85 | 1.42 | 1.00 | 1.36 | 2.22 | 0.95 | | |
| 4. 3, with aging by size | 0.89 | 0.89 | 0.62 | 1.42 | 0.99 | 1.35 | 2.21 | 0.90 | | |
| 5. Sampled hit density, evicting 35% a pass | 0.90 | 0.88 | 0.59 | 1.08 | 0.29 | 1.17 | 1.73 | 0.86 | | |
| 6. 5, with thresholds from the marginal density | 0.93 | 0.87 | 0.61 | 0.99 | 0.31 | 1.09 | 0.90 | 0.86 | 1.20 | 2.10 |
| 7. 6, evicting whole classes | 0.92 | 0.90 | 0.61 | 0.99 | 0.31 | 1.01 | 0.83 | 0.87 | 1.00 | 2.20 |
| 8. 7, with shift detection (in 0.1.0) | 0.91 | 0.89 | 0.60 | 0.99 | 0.30 | 1.00 | 0.95 | 0.87 | 1.00 | 1.02 |
| 8, four fifths remote | 0.93 | 0.86 | 0.59 | 1.00 | 0.35 | 1.00 | 1.12 | 0.88 | 1.00 | 1.04 |

Policy 3 is commit 779ecee; 1 and 2 are that commit with its admission rate fixed at 0 and 1. Bytes copied for each byte
written fell from 1.9 (policy 3) to 0.8, and from 2.4 to 1.5 with remote pages.

### What was learned

**S3-FIFO was the plan, and it is the wrong default for a sale.** A counter keeps an item for up to three passes after
its last read, so wherever popularity moves, dead items hold the memory. Tuning admission did not help, since the loss
is in the main queue.

**Hit density needs recency in the index.** Two more bits record in which third of its pass an item was read. They cost
two tag bits. Hit rates come from up to 256 sampled items of each class, polled in the index, so workers do nothing.
With a quarter as many samples, the periodic shift was 1.43 instead of 1.17.

**A fixed evicted share is wrong where items age.** Evicting 20%, 35% and 50% a pass gave 2.17, 1.72 and 1.50 on carts.
The marginal value of memory is the hit rate of the evicted items at the moment of eviction, so the threshold is now
their mean density times the measured ratio of early to average hit rate.

**Failed: one threshold from both queues.** Probation then protected a stale main queue that was never cleaned and so
never measured: drift went to 2.3-3.8 with remote pages. The thresholds come from the last queue only, and probation
admits enough to keep that queue turning.

**Failed: splitting a class at random.** Old unread data and new unread items share a class, so unread data survived as often as they
did. Real fleets showed it first: donors that shrank missed 5-6% where LRU missed nothing. A class is now split only if
the hit rate rises with age, as in a loop.

**The first fourteen workloads missed the main case.** A cache full of valuable items that meets a new hot set missed 2.1
times as often as LRU, because the rates decay over a whole turnover. Detecting the shift from the samples alone
triggered by chance (varied sizes 0.82, loop 0.45). Also requiring a rise of the miss ratio fixed the first, but a loop
triggers in every lap (0.60). A pause after each detection ended real shifts too early (1.33). A budget of time spent
shifting keeps both (0.30 and 1.02).

**Preferring small items kept unread data.** A donor with a 20 MiB working set that shrank from 72 to 24 pages missed 4.5% of its
gets, although its live bytes exceeded the working set: small items that nobody read had the higher density of their
class. Evicting never-read items whatever their size gave 0.2%, and 0.0% instead of 5.4% with 14 of 26 pages remote. The
workload with varied sizes went from 0.60 to 0.61. This was diagnosed on the held-out workload `large_values`.

**Failed: comparing the queues' ages all the time.** Cleaning main whenever it is twice as old as an oversized probation
queue turned the policy into FIFO (varied sizes 0.82, Zipf 0.99 0.97). Doing so only during a shift took a sale on a
half-hot cache from 1.43 to 1.01.

**Failed: evicting at the end of the local main queue too.** Its passes are much shorter than remote ones, so the classes
mix: 1.11 of LRU's misses on average with four fifths remote, against 0.89.

**Promotion.** Promoting 1 in 32 repeated remote hits, against 1 in 128 with a lower compaction threshold: the
e-commerce trace at 24 MiB went from 1.02 to 0.95, and the write-heavy workload from 1.14 to 1.10. The two changes were
measured together. Letting an overwritten remote item keep its access bits then gave 1.02, against 1.00 locally.

**Loops were still taken for shifts.** In `cliff`, a tenant with 87% of its loop missed 40%. Each lap started a shift,
which evicts like LRU, and the sign of a loop vanished once most of it was cached. Misses relative to LRU, local and remote:

| Variant | Loop with 84% cached | With 48% | Loop, then Zipf | A new loop that fits, every 8 laps |
| --- | --- | --- | --- | --- |
| Before | 0.69, 0.37 | 0.76, 0.68 | 1.97, 1.48 | 1.06, 1.08 |
| In a loop, admit 5% and evict at random | 0.29, 0.33 | 0.59, 0.64 | 1.98, 2.47 | 1.06, 1.77 |
| In a loop, one hit rate for all classes | 0.35, 0.36 | 0.67, 0.66 | 1.48, 1.23 | 1.06, 1.51 |
| Hold the loop state for 2 turnovers, ignore shifts, shorten probation (in 0.1.0) | 0.33, 0.31 | 0.64, 0.64 | 1.20, 1.07 | 1.04, 1.23 |

**A new borrower evicted the wrong unread items.** A donor that surged had 40 MiB of old unread items in its overflow
queue, and rejected new unread ones at the end of probation, since no rate had been measured yet: 1.08 of LRU's misses.
Evicting a probation surplus directly gave 1.16. Admitting all of it gave 1.00, but turned workloads with a permanent
surplus into FIFO (a loop with 48% cached went from 0.58 to 0.72), so it lasts one turnover.

### Sizes that differ a thousandfold

A tenant with values of 100 B to 150 KB read its database 1.13 times as often without trading as memcached did, whose slab
classes keep every small item. The workloads above vary in size by 30 times at most, so ten more were added: mixtures of
20 B to 20 KB values, log-normal sizes, and small unread items beside large hot ones. Misses relative to LRU, local and with
three quarters remote, as means of one or two seeds. Each row includes the changes above it that were kept.

| Change | Mixture, Zipf | With drift | Carts | Log-normal, sigma 2 | Scan of small items | Unread data, then Zipf |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 0.51, 0.97 | 0.87, 0.95 | 1.38, 1.37 | 0.66, 0.49 | 1.77, 0.96 | 1.00, 1.00 |
| An unread item is evicted with a probability proportional to its size | 0.39, 0.75 | 0.50, 0.64 | 0.66, 0.53 | 0.54, 0.69 | 2.29, 2.13 | 1.17, 1.00 |
| Failed: sample large items separately, and let the samples survive | 0.72, 0.75 | 0.65, 0.67 | 0.60, 0.55 | 0.67, 0.70 | 0.93, 0.93 | 1.15, 1.00 |
| Sample only the large items that survive anyway; a weaker prior for unread items | 0.47, 0.75 | 0.49, 0.67 | 0.63, 0.55 | 0.50, 0.69 | 0.91, 0.91 | 1.00, 1.00 |
| Judge the marginal item by the byte-weighted size | 0.41, 0.41 | 0.48, 0.50 | 0.50, 0.44 | 0.40, 0.36 | 0.71, 0.54 | 1.00, 1.00 |
| The usual prior, and none for an unread item that escapes (in 0.1.0) | 0.38, 0.38 | 0.48, 0.46 | 0.50, 0.52 | 0.41, 0.35 | 0.73, 0.54 | 1.00, 1.01 |

- Large items churn the log so fast that a small one is seldom read within a pass, and was then evicted as unread.
- Large items were never sampled, and took the hit rates of small ones. Beside a scan of small items those were all zero.
- The test for a negligible marginal item multiplied a large item's density by the mean size of all items. It was always
  true, so probation admitted everything. I had first blamed the remote tier.
- The weaker prior cost uniform carts (0.92 to 1.05) and a new loop (1.06 to 1.18), with 8 seeds. Without it, unread data lasted (1.20).
- Failed: ignoring a shift for small items. Unread small items on a borrower went from 3.6 to 6.3.
- Failed: evicting less than 30% of a pass where the last queue is a small part of the cleaning. The geometric mean of 45
  workloads went from 0.772 to 0.762 locally and from 0.827 to 0.829 remotely, and more was copied.

The 35 earlier workloads stayed within their noise, except Zipf with varied sizes (0.63 to 0.62). On real processes the
tenant above went to 0.98 of memcached's reads, in one run.

### Repeated sales

In a 25-minute run with a sale in every phase, resident memory and descriptors stayed flat, but one tenant missed 1.2 times as
often as the optimum, and 1.47 times in a sale that directly followed another. Two sales in a row did not reproduce it. Each sale spends 0.6
turnovers of the budget for shifts and earns about 0.15, so the budget is empty after a few. Misses relative to LRU, 3 seeds,
local and remote, in the last five of ten sales:

| Variant | Short sales | Long sales | E-commerce trace, 8 MiB |
| --- | --- | --- | --- |
| Before | 1.10, 1.05 | 1.30, 1.53 | 0.99, 1.00 |
| No budget | 1.05, 1.02 | 1.10, 1.06 | 1.07, 1.05 |
| Refill 0.5 instead of 0.1 | 1.14, 1.02 | 1.12, 1.07 | 1.01, 1.03 |
| Without tokens, shift if samples get under 20% of their reads (in 0.1.0) | 1.04, 1.03 | 1.09, 1.28 | 0.99, 1.00 |

Loops no longer need the budget, but the real trace's bursts do. On real processes, ten sales of 8 s went from 1.05 to 1.02
of the optimum's reads, in one run each. In a repeat of the long run, which also had later changes of the market, the
tenant went from 1.24 to 1.12, and the sale that had 1.47 to 1.05.

### Overwrites

A new workload, `write_mostly` (90% sets, Zipf), captured 13% to 18% of the optimum's gain and read as much as pooled
memcached. I blamed overhead pages and garbage, but pages of 256 KiB gave only 22%. In replays with nearly equal live bytes,
50% writes missed 1.25 of LRU, and the same keys without writes 1.01. An overwritten item restarted probation with no sign of
its use, where LRU counts a write. Misses relative to LRU, local and with three quarters remote; one seed, and four in the
first and the last row:

| Variant | 50% writes, 65% fit | 90% writes, 65% fit | Drift, 35% writes | Sale, 50% writes | Sets of keys that are never read |
| --- | --- | --- | --- | --- | --- |
| Before | 1.25, 1.22 | 1.25, 1.27 | 1.26, 1.20 | 1.81, 1.65 | 0.67, 0.65 |
| A local overwrite sets the history bit | 1.22, 1.22 | 1.28, 1.24 | 1.23, 1.25 | 1.76, 1.63 | 0.66, 0.67 |
| It counts as a read | 1.13, 1.20 | 1.20, 1.28 | 1.20, 1.25 | 1.83, 1.65 | 0.94, 0.74 |
| Only if the item has any bit set | 1.16, 1.20 | 1.23, 1.23 | 1.17, 1.24 | 1.74, 1.63 | 0.90, 0.73 |
| It sets a fifth bit in the index | 1.13, 1.23 | 1.21, 1.28 | 1.21, 1.26 | 1.71, 1.59 | 0.65, 0.66 |
| Any overwrite sets a bit in the record, which probation clears | 1.14, 1.16 | 1.23, 1.24 | 1.21, 1.18 | 1.68, 1.60 | 0.65, 0.65 |
| The bit survives probation, and ranks like a read until measured (in 0.1.0) | 1.12, 1.12 | 1.18, 1.20 | 1.13, 1.16 | 1.69, 1.58 | 0.67, 0.66 |

- The first four variants missed overwrites of remote items by mistake, which hid their remote gain.
- A fixed rule loses where values are precomputed for keys that nobody reads. A class of its own lets the sampler decide.
- A fifth bit in the index would double tag collisions. The record's header had a spare bit, and only the cleaner needs it.
- Doubling the sampler's table with the classes took "loop, then Zipf" from 1.45 to 1.77 (8 seeds), so the table keeps its size.
  Workloads without overwrites then behave as before.
- Not kept: a quarter of the garbage rate's weight in the compaction threshold gave 2% to 5% for 50% to 90% more copying, and was
  worse with drift.
- Not built: compaction also makes the length of a pass random. An oracle that knew each item's pass start, and spared those
  examined early, gave about 4% more. Neither the record nor the index has space for that.

On real processes `write_mostly` went from 0.97-0.98 of static's reads to 0.88-0.92, in three runs each, and from 13-18% of the gain
to 54-71%. It is now a tuning workload. `carts` did not change.

### What it left

A hot set that almost fits loses part of its memory to a scan, since the last queue must evict 30% of each pass and is fed
at random: 1.5 of LRU's misses in a test, and 2.3 before the changes above. A borrower that is full of small unread
items takes a new set of large ones with 3 to 5 times LRU's misses, and once with over 18.

A working set that is read once in more than about 1.5 turnovers, amid a scan, is mostly lost, as under LRU. Carts with
remote pages miss 1.12 times as often as LRU and 1.17 times as often as locally: their curve is steep, and checksums and
two more overhead pages cost 4% of the capacity.
