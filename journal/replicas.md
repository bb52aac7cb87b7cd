# Replicas: the data path

The rules of the leases are in [the manual](../docs/leases.md#replica-pages).

## Problem

A borrower's hits depended on every one of its lenders. With replicas off, the crash of one rack of four costs 17% of the gets of the worst second. One lender of eight
that is 20 ms slower takes the p99 from 1.7 ms to 3.5 s, because each pipeline waits for it and the open-loop clients fall behind (both measured, below).

## Decisions

### A replica page mirrors one page

| Option | Promotion | Verdict |
| --- | --- | --- |
| Any free slot of any replica page | With 2 to 16 slots in a page, one recalled page needs up to 16 promoted ones, which then mix first copies with replicas of other lenders | Rejected on paper |
| **The same slot of one mirror page** | One page for one. The rack is checked once for each page, and both copies have the same offset, so a read switches by swapping three fields. | Chosen |

The cost: a sparse first page takes a whole mirror, and a segment that moves loses its replica. The move's buffer writes the new one at once.

A mirror whose first page is lost is an *orphan*. It holds only copies in a page that can be revoked, so the tracker promotes it, and otherwise its segments move to free slots.
A clean segment drops its replica with its first copy: its local copy must not be given up for a revocable one.

### One census a second, and no bookkeeping on the paths of jobs

The `Replicator` lists the segments with remote copies, 512 in a step. That list gives the order of copying (decayed reads, then deadline), the demand for pages by lender, and the survival shares.
A remote read adds one to its segment's weight, under the mutex that it took already. The shares are thus up to 1 s old, or [more in a large tenant](maintenance-limits.md#size), and count bytes while nothing remote is read.

"Will die first" has one rule: the rate at which jobs free remote segments, times 4 s, is the number of segments that are about to go. If that is all of them, nothing is copied.

Wrong guesses, simulated on `sessions` (seed 2, 13,000 items, a lender stops for good while 10% of the requests are writes):

| Rule for a tenant that does not evict | Items lost |
| --- | --- |
| Skip the earliest deadlines, and segments that are half garbage. Lease mirrors in advance only for growth. | 74 |
| Skip those with the most garbage. Lease mirrors in advance for a second of uploads. | 23 |
| **Skip none**, since compaction frees a segment but its items live on | 0, on 8 seeds |

### Pacing is a limit on bytes in flight

A server's replicas hold at most 2 MiB of transfer buffers, and read-backs half of that. So a restoration runs at the pace of one segment's round trips, slows down by itself on a slow or busy link,
and needs no timer. On loopback it copies 20 GiB in 26 s. A token bucket was not built: an idle tenant's maintenance wakes only once a second, so it would have needed polling.

`CleaningBudget::remote_pressure` looked like the right signal of load, but its `write_pressure` decays only with further writes. After a bulk load it would have blocked replication for ever.
Replication uses the jobs' busy count, waiting writers, lagging links and the process's CPU time instead.

It does yield entirely. Under the saturating clients of `RacingFleet` (250,000 requests a second) no byte is replicated, so those tests see no replica.
`test_replicas.py`, the nonce test and `faults.campaign --idle-seconds 3` pause their clients to let replicas form.

### A hedge moves the read

A hedge that races needs a second destination, since a fenced reply carries padding. Here the first request is detached, and its reply discarded. The read can return once if the other lender fails too.
That gives up the minimum of two latencies, and needs no copy and no allocation. Hedges are 0.02% to 0.12% of the remote reads, because the first one raises the lender's expected latency, and later reads
start at the other copy. An avoided lender gets an empty read every 50 ms.

A fenced or damaged copy is handled in the cache, which marks it and reads the other. The first version kept a bit for each copy, so an old transient fault in one copy and a revocation of the other
would have reported a live item as absent, and let `add` break a lock. The second never concluded, and would have refused `add` for ever on a record that is damaged in both.
Now an item is lost only if the same record fails in both copies between two censuses.

### Mirrors against parity

Modeled by `replicas.parity_model`. Memory is the overhead for lifetimes with a log-normal sigma of 0.25 to 1. *Pinned* keeps a stripe until its last segment dies; *updated* rewrites the parity at each death.
Transfers are for each segment, and a degraded p99 is in median reads. Coverage is of the bytes, for updated parity and sigma 1.

| Stripe | Racks | Memory, pinned | Memory, updated | Transfers, updated | Degraded reads | Their p99 | Covered at 50%, 70%, 80%, 90% of idle memory borrowed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Mirror | 2 | 100% | 100% | 2.0 | 1 | 4.0 | 100%, 43%, 25%, 11% |
| 2 + 1 | 3 | 71% to 128% | 57% to 76% | 3.0 | 2 | 4.6 | 100%, 56%, 33%, 15% |
| 4 + 1 | 5 | 59% to 176% | 32% to 55% | 3.5 | 4 | 5.4 | 100%, 78%, 45%, 20% |
| 8 + 1 | 9 | 58% to 247% | 18% to 39% | 3.8 | 8 | 6.2 | 100%, 100%, 65%, 29% |

Parity of 4 + 1 covers 1.8 times the bytes of a large sale. But its updates are mandatory work when a first slot is freed, at the moment at which replication must yield, and without them it can cost more
memory than a mirror. It cannot be promoted, so a recall moves bytes, and a hedge costs four reads. Mirrors stay. Lenders offer 3/4 of their empty pages, so full coverage ends at 43% borrowed.

## Results

Measured on real processes, on 8 cores of a busy 32-core VM, with `cd tests; /usr/bin/python3 -m replicas.benchmark`. A tenant of 64 MiB has 250 MiB of keys at 8 lenders in 4 racks, and gets
50,000 requests a second through the fault proxy. Each row is one run.

| Fault | Misses, worst second | Items lost | p99 over 12 s, ms |
| --- | --- | --- | --- |
| A rack crashes; freezes; is cut off | 0; 0; 0 | 0 | 4.2; 2.4; 3.1 |
| A lender does, with 5% sets and deletes | 0.53%; 0.53%; 0.51%, including the misses of deleted keys | 0 | 2.7; 5.3; 3.1 |
| A rack crashes, replicas off | 17% | 4.3%, besides those refilled before the lease ended | 6.3 |

| One lender of eight is 20 ms slower; windows of 4 s | p99 before, ms | p99 with the delay, ms |
| --- | --- | --- |
| First run | 1.6, 1.5, 1.3 | **38.9**, 2.0, 2.8 |
| Second run | 3.1, 1.9, 2.2 | 1.6, 2.7, 1.9 |
| Replicas off | 1.7 | 3,500 |

The 38.9 ms were one stall of 80 ms, whose cause was not found, [nor in a later check](check-of-the-core.md#a-slow-lender-with-replicas). Five further windows of 3 s had a p99 of 0.8 to 1.2 ms. A pipeline still waits for any segment that has no replica yet.

A drain of 20 GiB of replicated pages, under 50,000 gets a second, took 0.26 s, with no miss and a longest get of 4.4 ms (one run, on shared cores).

[The run on 16 machines](main-job-400.md#the-loss-of-a-lender-or-a-rack-on-16-machines) has the losses on real links.

### Cost without faults

Rows of the matrix, with and without `replicas = "off"`, side by side on 4 CPUs each: medians of three runs. On that machine the p99 of one configuration varied by up to 80 times.

| Row | Reads, on / off | p99, ms: on, off | CPU, on / off | Peer bytes, on / off |
| --- | --- | --- | --- | --- |
| `roomy` | 1.000 | 16.4, 14.6 | 1.09 | 1.66 |
| `full` | 1.015 | 29.1, 18.6 | 1.03 | 1.11 |
| `carts_100` | 0.999 | 2.5, 1.7 | 0.99 | 1.01 |
| `link_100mbit` | 0.969 | 89, 98 | 1.04 | 1.09 |
| `link_jitter` | 1.000 | 102, 108 | 1.01 | 1.06 |

Simulated, without that noise, on three seeds: `full` has the same reads within 0.1% and the same p99. `roomy` has the same reads, and a p99 of 0.36 instead of 0.28 ms, which misses the target of 10%.
The likely cause is that gets queue behind the chunks of twice as many uploads. `surge` has identical misses on a fast link, and 0.1% more at 40 Mbit/s over 8 seeds, where single seeds differ by up to 2.5% either way.

`faults.campaign --minutes 2 --idle-seconds 3 --lease-term 1` found no violation in 22 rounds and 8 million operations. Each of the nine mutations of replicas fails a test.

## Tests that changed

Their subject is the only copy, so they set `replicas = "off"`, with the same bounds: `test_outage_shorter_than_the_term_loses_nothing`, `test_stopped_lender.py` (replica writes would count as uploads),
and `EndToEndTest.ALenderThatStopsWithinItsLeaseCostsOnlyMisses`, `ALenderThatStaysStoppedTakesOnlyItsOwnItems` and `ADrainMovesEveryItem`.

Segments are read back 1 MiB at a time for each server, and the hedging delay is checked every 2 ms.

## Why the slowest machines did not complete their replicas

On 16 machines, 10 of 32 borrowers had shares of 0.80 to 0.97. Without replicas the share is at most 0.75, so they were copying, but slowly. Their links were not recorded.
Simulated with `memtide-sim run --watch`: a borrower of 1 GiB loads 2.3 GiB, and then reads 64 MB/s, of which 36 are remote. Round trip and jitter are 1 ms. One seed each.

| Link; pauses | Copied, MB/s | After 70 s of reads |
| --- | --- | --- |
| 1,200 Mbit/s; none, or 30% of the borrower's time | 40 to 50 | Complete within 40 s |
| The same with pauses, 3 ms of round trip and 5 ms of jitter | 28 | Complete within 40 s |
| 600 Mbit/s; 15% at all servers | 16 | 0.72 |
| 480 Mbit/s; likewise | 5 | 0.83 |
| 400 Mbit/s; none | 2 | Under a tenth is copied |

**The cause there is the link.** A read-back shares the inbound link with the remote hits. At 600 Mbit/s, copying was allowed 90% of the time, and three times as many bytes in flight copied no more (1,115 against 1,137 MB).
At 480 it yielded 40% of the time, and the larger limit copied a third more. Reads are then shed, so the market replaces lenders as slow, and the segments that move lose their replicas.
Yielding for 4 or 15 s after a full link changed the misses in both directions, by less than the seed does. So nothing was changed: more copying would take the link from gets.
A process that keeps over 60% of its CPUs busy copies nothing either, by design.

## Why a cut-off rack costs misses

The question, which did not arise on one machine: which misses make the 1% to 2.8% of the worst second on 16 machines, at borrowers with complete replicas?

Measured once at 458fd936, with the same benchmark and load, and the fault 150 s after the start. All six surviving borrowers were complete, and none lost an item. Their worst seconds had 0, 0.30%, 0.32%, 0.41%, 0.50%
and 0.51% of misses, so the target held. Their p99 rose from 9 to 14 ms to 23 to 41 ms.

Every miss was a failed read: 105 to 193 at each of five borrowers. No read or get was shed, which was my guess. Those five also had 27 to 60 overdue reads and 3 to 6 suspicions. The sixth had no overdue read,
2 suspicions and no miss. The rack had two lenders, so the further suspicions suggest that the misses are deadlines at live lenders, perhaps as they take new replicas. I did not record which lenders those were.
The hosts differ between runs, so this does not show that a change ended the earlier 2.8%.
