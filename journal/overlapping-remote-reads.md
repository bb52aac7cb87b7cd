# The remote reads of one connection overlap

## Problem

On 100 machines, 74% to 83% of the connections' busy time was `remote_read`. A connection read one batch at a time, so a request that arrived during a
read waited for the rest of it, and then for its own. A round also ended at 512 KiB, so a multi-get of 2 MB took four round trips.

## Design

While the next request waits for its round, the connection reads ahead and starts further rounds, each with an `AccessState` of its own. Execution
adopts a round when it needs one of its items. Results are found by log position, so a prefetched record of a key that has changed is never used.
A round that is discarded in flight hands its buffers to the reader's callback, so a connection is destroyed at once. A tenant's removal still waits for them.

The alternative was one `RemoteItems` with many rounds. It needs a search over hundreds of rounds, and a rule for when each is freed. Request indices give both for free.

No prefetch starts once the oldest request has waited `read_timeout`: the link is then the limit, and `BacklogMonitor` must see the queue.

## Measurements

Real processes on 5 CPUs of a busy VM, `injected_latency`, one connection with Poisson gets of remote items of 4 KB. Two runs each.
Cells have the median latency in ms, and the CPU of borrower + lender in µs for each get.

| Round trip, gets/s | 29aa4e5 | A round for each arrival | At most about 4 in a round trip (kept) |
| --- | --- | --- | --- |
| 2 ms, 2,000 | 4.3-4.4; 65-74 + 17-21 | 2.2-2.3; 96-118 + 35-45 | 2.4; 96-100 + 34-36 |
| 2 ms, 20,000 | 4.6-4.8; 16 + 4 | 2.2-2.4; 40 + 14-15 | 2.6-2.7; 19-21 + 6 |
| 10 ms, 2,000 | 16.4-16.5; 48-58 + 10 | 10.3; 117-132 + 40-47 | 12.0; 71-77 + 17-18 |
| 10 ms, 20,000 | 17.9-19.7; 18 + 3-4 | 10.3-10.4; 41-44 + 14-15 | 12.1-12.3; 20 + 4 |
| 10 ms, one pipeline of 4 MB, read by Python: ms | 52-54 | 24 | 21 |

The batches had been saving more CPU than I expected, and CPU is the main job's obstacle. So a third prefetch waits for a quarter of the last round's time.
No timer ends that interval, since it would cost more than it saves on a fast link. The last request of a burst can therefore wait as long as before.

Multi-gets of 100 values of 1, 4 and 20 KB at 8 lenders and 10 ms take 11.5, 12.0 and 13.8 ms at the median (one run).

## What went wrong

- The chunks' headers exceeded a round's limit, which was the sum of the values' bounds. So each round left its last chain to a second round trip.
- A round of the `CloseMonitor` cancelled a connection's pending prefetch. It showed in 8 of 14 parallel copies of a test, and never alone.
- One window of 4 MiB for the whole tenant halved the remote hits of 14 workers with 768 connections. See buffer-budget.md.
