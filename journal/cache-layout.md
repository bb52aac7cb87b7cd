# The cache's log and index

Problem: one cache over local and leased pages, in which any page can change owner, key and value bytes are 75% of RSS
with 80-byte items, a remote item costs at most 12 B at home, and a hit writes nothing shared.

The 75% target leaves about 24 B an item for header, index and ghost queue together.

## Options that were worked through on paper and not built

| Option | Why not |
| --- | --- |
| Aligned 16 B header with an expiry that `touch` updates in place | 17.5 B + 9.4 B index + 2 B ghost = 29 B. The packed header has 10 B, and `touch` rewrites the record. |
| A CAS counter | One more contended cache line for each set. The token is the record's log position, from a random start. With several open segments that was not monotonic, so `ms` with `I` refused older tokens; each shard lock now also keeps its last token as a lower bound. |
| Extendible or linear hashing | Uniform hashing splits all subtables together, so the load swings between 45% and 90%: over 12 B an item. |
| The index outside the pool, charged with `MADV_DONTNEED` | Splits huge pages, and khugepaged can make the pages resident again. |
| At most one entry for each hash, with no key comparison on a set | With 35 hash bits, two hot keys that collide would evict each other for good, and a million keys would lose about 15. |
| Uploading a segment unchanged | No index updates, but hot items and garbage would go remote, and local records would need room for checksums. |
| Validating a hit after the copy (seqlock) | A reader could briefly read a page that another tenant owns, and TSan could not check the code. |
| Replying out of order around a remote read | Needs per-key dependency tracking. Suspending the connection and looking keys up again needs none. |

## What was built, and measured

Measured with `memtide-bench throughput memory` on an 8-core VM, 1 GiB tenant, 30 B keys:

| Version | 50 B | 200 B | 1,000 B |
| --- | --- | --- | --- |
| Free-page reserve that grows by a page for each stalled writer, up to 64 | 73.5% | 85.6% | 89.6% |
| Up to 1/128 of the tenant | 77.2% | 89.2% | 95.0% |

The wrong guess was that a larger reserve is nearly free. A saturating writer stalls whatever the reserve is, so the
reserve always grew to its limit.

## The path of a hit

Instructions for each key of a 32-key multi-get, with decoding and encoding, from callgrind:

| Change | Multi-get | `mg` |
| --- | --- | --- |
| SSE2 bucket probe, and a separate path for plain local hits | 930 | 1,330 |
| Also probing once: the prefetch stage leaves the slot, which a layout version validates | 730 | 1,130 |

With scalar probes, `Index::find` was 34% of the in-process profile. What remains is memory latency: the two prefetch
loops are 18% of the whole server's CPU time, the rest of user space 13%, and the kernel 68%.

Failed: prefetching records a fixed distance ahead of execution, to overlap the misses with encoding. In-process
nanoseconds a key over 3 million keys, 5 runs on each of two VMs: two loops 67-203, distance 8 101-247, distance 16
85-234. The medians were no better on either VM, so the simpler loops stay.

## Bugs that the tests found

- Garbage was sampled from 64 consecutive segments, which missed runs of expired ones: 187 of 4,000 live items were
  evicted. A stride with a counter as its start then always sampled the same parity. The start is now hashed.
- While remote compaction was in flight, probation went on evicting. The cleaner now waits for it.
- A tenant of 4 or 5 pages with uploads pending copied one surviving item from page to page for 2 s, since a nearly
  empty segment counted as progress. Progress is now relative to the bytes cleaned.

## Index growth under a flood

A borrower that took a million new 1 KB keys a second resized its index by 8% about every 150 ms, and writers with a full
shard waited for 50 ms. That wait then counted as a slow network and paused demotion, which is why such a run evicted 245,000
items a second. Headroom now doubles while resizes follow each other closely, up to 50%, and a resize keeps pace with the
writers. In single runs on a loaded machine, p99 went from 44-57 ms to 17-22 ms, and the index from 12 to 13-16 B an item
while it grew. Cleaning on several threads was not built: the policy's state would be shared for every record.

That rule also fired when a tenant of fixed size filled fast: its last resize added 50% although the free pages had space
for 9% more items. The payload share fell from 76.9, 88.9 and 95.5% to 75.1, 87.8 and 94.4% (50 B, 200 B, 1 KB). Headroom now
doubles only if the capacity in items, entries over the used share of the pages, has risen by 3% since the previous resize.
Two runs each then gave 77.0-77.2, 88.9 and 94.7-94.8%.

The pages that hold no items are in journal/segment-size.md.

## The length of a remote read

An index entry has a size class, 32, 48, 64, 96 and so on, and a remote read fetched that many bytes. A 1,000 B value is a
record of 1,048 B and read 1,536 B, and a value of any power of two is as bad. This showed when item reads filled a donor's link.
Finer classes would cost a tag bit. Each overflow segment now records its largest record of each class, in 128 B, which is exact where
sizes are clustered and gains nothing where they are continuous.
