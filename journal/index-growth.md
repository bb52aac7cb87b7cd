# Index growth at production size

## Problem

Measured at 813c450, in a borrower of 4 GiB local and 22 GiB borrowed with 200 B values: the index went through 17 sizes from 210 to 974 MiB, with stalls of 0.5 to 2.5 s, and its
resizes took 31% of the maintenance thread. Under a recall each second, sets fell from 400,000/s to 2,000/s and stalled for 2.9 s. There were three causes:

1. The new size came from the free pages. A borrower gets its pages gradually, so they said nothing about its growth.
2. A resize started only when no sweep was due, and each dropped segment made one due.
3. It started at full load, so a writer soon found its shard full, and waited for the whole resize.

## Changes

| Change | By itself, measured |
| --- | --- |
| The headroom triples, from 3% to 30%, whenever an estimate has fallen short. The next resize starts a fifth of it ahead. | With the next row: 828 to 1,018 MiB in one step, and a longest set of 11 ms at 65 to 78 million items under a recall each second. Without recalls, 14 ms at 97 million. One run each. |
| Resizes go before sweeps | |
| Migration counts each target bucket's slots in a side array, and picks the emptier without a branch | 24 to 35 ns an entry before and 12 to 15 after, on 12 million entries, in two alternating runs |
| An insertion that needs three moves requests a resize. Its shard is about 1% short of a failure. | Not measured; the 1% is calculated |

The headroom ends after 5 s or two epochs without a new peak of entries, or when the capacity falls. It never takes space that a tenant needs to fill its size.

## Rejected, by calculation

| Option | Why |
| --- | --- |
| Doubling, or a headroom of 50% | 100 million items would have 1.8 GB of index beside 1.6 GB of directories, above the metadata limit of 4 GiB local. Even 30% evicted items near that limit, until the estimate was capped by it. |
| Moving a full shard to the heap, so that no writer ever waits | Each lookup needs another indirection, and the wait stays for when that memory runs out |
| A stash bucket for each lock | Six entries buy the same 1% as the early request, and cost each miss a comparison |
| Shards for 512 KiB of the tenant instead of 128 | It would save about 0.4% of the memory, and quadruple the tag collisions of a large borrower |

## Open

The figures above are from before record directories and the planner. One run after them, on CPUs that a full build also used, kept 313,000 sets/s or more and evicted nothing under
the recalls. Its longest set took 61 ms, and 122 ms in the period without recalls or a resize, so it neither confirms nor refutes the bound of 20 ms. The index shrank once in it while the entries were still growing.
The sizer is not updated during a resize, so it took a resize of over 5 s for a pause of the growth. `IndexSizerTest` shows that defect, which is fixed. That it caused the observed shrink is inferred.

On 32 quiet cores, a borrower of 6 GiB grew from 116 to 126 million items at 400,000 sets/s, with a recall in each of 24 seconds. Its longest set took 7 ms (measured, one run). No large resize fell into that period.
On 10 shared CPUs, one grew from 80 to 101 million at 750,000 sets/s under the same recalls, and resized its index by about 245 MiB. The longest single set took 12 ms, and the longest batch of 256 took 28 ms (measured, one run).

A writer whose shard does fill still waits until the resize reaches it: up to 1.5 s at 100 million entries (extrapolated). That takes a jump of the insertion rate to about a
million a second in a tenant whose index is tight, or a shard five standard deviations above the mean.
