# Causes, latency and hot keys

Problem: a recall removed 61,020 items while `evictions` stayed at 0, and a slow lender raised p99 from 0.7 to 21 ms while `top`
looked healthy. Nothing said why a tenant missed. The budget was 3% of the data path's CPU.

Conclusion: count removals exactly where an entry leaves the index, estimate the causes of misses from a sample of removed keys,
take one clock reading for each session call, and sample keys only on request. Of the options below, only the chosen ones were built.

## Why a get missed

The sweep removes the entries of a dropped segment within milliseconds, so the index alone would call nearly every miss after a
recall unknown.

| Option | Verdict |
| --- | --- |
| Two cause bits in each of the index's 8-bit ghosts | False positives rise from 1.6% to 6%, and the eviction policy reads the ghosts. |
| Ghosts with a salt for each cause | 1.6% of cold misses would show as recalled without any recall. A resize, which follows a flush, discards the ghosts. They also need the shard's lock. |
| A 32 KiB table for a sample of keys, with counts scaled up | The causes do not add up to the misses, and `unknown` as a remainder is not monotonic, which Prometheus needs. |
| That table, where a sampled miss assigns its cause to the next misses | Chosen. The sum is exact and each counter is monotonic. |

The sweep has no key, only the shard and the tag, so the table is keyed by those. The first version mixed them before it tested
for the sample, which added 51 instructions to a miss (7.0% of a pipelined one). Sampling whole shards makes the test one
comparison of the hash: 20 instructions, 2.7%.

Weaknesses: a few keys that miss very often are either all in the sample or not at all, collisions turn some causes into
`unknown`, and a cause can outlast its misses by 16 samples.

## Latency

The kernel's arrival time of each input was already there for abandoned writes, so the histogram includes the wait for a worker and
needs one more clock reading. The link controller's round trips were the obvious source for lenders, but they are the shortest of each
receive, and so hide the tail. One in 31 reads is timed instead, since all workers share a lender's histogram.

## Hot keys

A Space-Saving table that always runs needs keys in memory for each of 3,000 tenants, and a fixed rate suits either busy or quiet
ones. Sampling on request costs nothing otherwise, and halves its rate whenever it has 4,096 keys. An admin command would have
shown keys to anyone on the machine in a fleet without a cluster key, so the command uses the tenant's own port.

## Measurements

Real processes. The machine had no hardware counters, so callgrind counted `ConnectionGroup::run_connections`. Instructions for
each key, in two runs:

| Request | Before | After |
| --- | --- | --- |
| One get | 4,316, 4,350 | 4,460, 4,477 |
| 32 hits | 1,193, 1,195 | 1,197, 1,198 |
| 32 misses | 723, 724 | 743, 744 |
| 32 sets | 3,707, 3,723 | 3,703, 3,745 |

Under single gets the server had 0.72 s of user time and 3.23 s of system time, so 3.1% of the instructions extrapolates to 0.6% of its CPU.

From the injection to the output that named it, once each, with two servers on loopback under constant gets: a lender paused for 40 of
every 50 ms, 3.2 s; a killed server, under 0.1 s; a flush, 0.1 s; a recall, 1.0 s; a hot key, 2.0 s.

## Cost

The request states and arrival times take about 20 ns for each turn of a connection, measured in a loop. They read no clock of their own.

The causes and the histograms add these instructions to the worker, in user space. They were counted with callgrind over 1,000
requests of each kind, with 100-byte values in a 64 MiB tenant, and vary by about 1% between runs. A single get spends four fifths
of its CPU time in the kernel. Remote reads, and the 10 s after `stats hotkeys`, have not been measured.

| Request | Instructions for each key | Of which added |
| --- | --- | --- |
| One get | 4,470 | 3.1% |
| 32 gets that hit | 1,197 | 0.3% |
| 32 gets that miss | 744 | 2.7% |
| 32 sets | 3,720 | 0.2% |
