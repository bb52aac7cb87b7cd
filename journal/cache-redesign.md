# The cache's mechanism: slots, deadlines and chains

Replaces the three FIFO queues of cache-layout.md and the blocks of segment-size.md. The policy on top of it is in
eviction-policy.md, and the search that judges both is in search-for-losses.md.

## The problem

Release 0.1.0 lost to memcached on ordinary traffic. Each loss had a cause in the mechanism, not in a threshold:

| Loss | Cause |
| --- | --- |
| Values that are read once: 98% misses | Every write went through a probation queue of 1/8 of the memory. |
| 550 KB values: 34% misses; 270 KB values never borrowed | A record could not cross a segment, and the unused tail counted as free. |
| A tenant stopped at 4 times its size | The index entry's widths followed the configured size. |
| Expired items held for 75 s | Expiry was found only by a cleaner that needed space. |
| Other tenants froze for 200 ms | A worker without space or an index slot ran maintenance itself. |

## Options

These were decided by analysis, and only the chosen one was built.

**Order of eviction.** CLOCK (FIFO with reinsertion) gives an item that is read once up to two passes, and so halves the lifetime
of new writes in the worst case. Reinserting with a probability is fair in space and loses hits. Chosen: the entry holds the epoch
of the last access, and survivors are sorted into up to ten open segments by deadline. With equal lifetimes that is LRU to within
1/16 of the horizon. Where an item is (local or remote) is a separate CLOCK bit, because a class with a short lifetime is often
read soon, and ordering the local tier by deadline would send exactly those items away first.

**Index entry.** 64 bits cannot hold an address for any size, 11 bits of history and enough tag. Aligning records to 8 bytes costs
3 points of density at 50 B values; rebuilding the index from the log on growth needs every remote key. Chosen: 80 bits, six to a
cache line instead of seven.

**Large values.** Chunks as index entries of their own cannot be split when they move, so they leave tails or need small fixed
sizes (5% overhead in small segments). Records that run across linked segments need back links for compaction out of order.
Chosen: a reference-counted list of chunks on the heap. The same reference serves an upload in progress and a slow reader, so
neither needs a buffer.

**Segment size.** One size per tenant for both tiers replaces the switch between pages and blocks. Whole pages only would cost a
32 MiB tenant about 7 of its pages in open and free segments.

## What failed, and wrong guesses

- A fixed 21-bit tag left a small tenant 26 to 29 bits of each hash. A set removes every remote entry with its bits, so 15 of
  55,000 items vanished in a tenant with free pages. The tag now takes the offset bits that a small segment does not need.
- A release that only had first pick of freed slots got 0 pages beside a saturating writer: a page needs several free slots at
  once, and the writer took each as it came. The log now withholds a page's worth from clients, in turns.
- Epochs were measured against the capacity after a pending release. Releasing nearly everything made an epoch one byte long, and
  the clock ran through 60,000 of them.
- A value of half the tenant was evicted before its first read, because the policy counts a read in the same epoch as certain. An
  item now outlives the epoch of its last access.
- Demoting the oldest segment took open ones, whose newest items had just lost their bit: 130 remote hits on items that were read in
  every lap. Skipping open segments left items local for good in heads that never fill. A slow segment now waits until it has not
  grown for a lap, and an idle overflow head is merged into the current one. Merging into the head with the nearest deadline did
  not work, since that one is usually idle too.
- The timeout for a lagging network ran in wall time from the first wait. It also started during grace periods, after which no
  transfer began and the tenant never demoted again; and on a busy machine it counted the maintenance thread's own stalls. It now
  counts at most 1 ms for each step, and only while transfers are pending.

## Results of the mechanism

`memtide-sim search --seeds 60 --max-size 256MiB`, simulated, on the first build with the first learned policy: all 52 workloads
within both bounds, and 0.942 of the misses of an LRU with equal memory. The cleaner copied 1.70 bytes for each byte written
(2.93 for 0.1.0 on 291 workloads), and borrowers transferred 3.30 (3.85).

`memtide-bench throughput SUITE --duration 300ms --repeats 3 --baseline OLD`, on an idle 32-core VM at the first build, as keys per
CPU second relative to 0.1.0. The frontend was rewritten in the same step, so the two are not separated.

| Case | Relative to 0.1.0 | Relative to memcached |
| --- | --- | --- |
| Multi-gets and pipelined `mg` | 0.83-1.29, mostly 0.93 | 1.75-3.03 |
| Sets of 10 B to 10 KB | 0.74-0.93 | 3.1-4.3 |
| Half evicting sets, Zipf | 0.71-0.73 | 2.2-4.0 |
| `incr` of a few keys | 0.63 | 1.11 |
| Gets of 1 MB | 0.82 | 0.84 |
| Keys and values as a share of RSS, 50 B / 200 B / 1 KB | 76.2 / 88.5 / 95.3% (77.1 / 89.0 / 94.9) | 49.4 / 72.8 / 85.4% |

Under Zipf writes the cleaner is 26% of the CPU: it keeps garbage near 3% of the memory, which the bound against LRU needs. With
`incr`, 13% was the shadow table.

## Later findings

**A flush closed prompt readers.** A large value is sent from the log in pieces, and `flush_all` dropped its segments between two of
them: 59 closed connections in 182 flushes with 1 MB values. Flushed local segments now stay while a reply refers to them: none in
176. A reply whose remote chunks are not in the connection's buffer can still be cut off.

**A recall starved the borrower's writers.** Read-backs had priority, and took each local slot as it became free. A 6 MiB tenant that
wrote 40 MB/s opened 66 segments in a second instead of 2,400, and 44,000 gets failed behind its sets. Writers and evacuations now take
turns, items that the release will push out are not moved first, and the reserve grows with the write pressure. On a machine at load 40
the p99 of that tenant was still 0.7 to 1.6 s, with its maintenance thread at half a core: a scan that is never read gives the policy no
price, so every byte is uploaded and read back.

**A flush could stop a tenant for good.** A waiting writer postponed the inspection of segments, on the assumption that an eviction
always frees a slot sooner. After a flush only the inspection frees anything. If the one live segment held the writer's own pinned upload,
the cleaner copied it forever, and counted each copy as a yield because the segment was mostly empty. The flush fault test failed so in
about one of ten runs under TSan, and the server did not exit on SIGTERM. The first guesses, a retry loop in a worker and a lost remote read,
were wrong; a backtrace showed idle workers. Inspection now goes first while flushed segments remain.

**Turn size.** With turns of 256 KiB, gets of 1 MB ran at 0.75 of memcached's keys per CPU second; with 1,100 or 2,048 KiB at 1.01 to
1.06. Raising `TCP_NOTSENT_LOWAT` alone gave 0.87, and turning off receive timestamps changed nothing beyond the noise.

**Page transfers under a stable working set are not solved.** With 32 MiB local, 128 MiB borrowed and 64,000 values of 4 KB
(`memtide-sim search FILE`, simulated), the page bytes transferred for each byte written are:

| Zipf exponent | 0 | 0.7 | 1.0 |
| --- | --- | --- | --- |
| 0.1.0 | 0.52 | 1.49 | 1.00 |
| Now | 3.64 | 3.02 | 2.56 |
| With the remote hits of unread items discounted by 10%, 25% or 50% in the solver | 3.77-3.86 | 3.15-3.30 | 2.56-2.57 |

The misses are equal within 2%. 0.1.0 refused to admit new items, which is also how it lost read-once values. LRU turns the whole tier
over: each evicted byte is uploaded and read back, and so is every survivor of its segment. The discount was meant to break the tie in
favour of the resident items, and did not; the cause was not isolated, and it was not kept. Not tried: reviewing remote segments by a
sweep of the index, so that survivors stay in place and dead bytes are never read. By arithmetic that alone gives about 2.9 for the
first column, so admission has to change too.
