# Stalled, slow and greedy clients

Problem: in 0.1.0 a connection needed a buffer for a whole value, and waited or was closed when a tenant's buffers were
full. `faults.demanding_clients` reproduced that: healthy clients waited for seconds, and dozens of the others were closed.
docs/guarantees.md has the current figures. Those below are single runs on a busy machine, unless they say otherwise.

## No connection waits for another's memory

Any rule that makes a connection wait for a buffer lets a stalled client stall a healthy one, and any timeout that ends the
wait closes a legitimate slow client. So the design removes the need for buffers.

- A large value goes to the log as it arrives. Its command line stays in the input and is decoded again for each piece, so
  the three decoders share one small function and keep no state but a byte count.
- A reply holds a reference to its chain and an offset. After a short write the offset moves back, and nothing is copied.
- For short values the buffers cannot be avoided, only kept empty: under pressure a turn reads 4 KiB, and asks `poll` before
  it replies. `TCP_NOTSENT_LOWAT` keeps the kernel from taking megabytes in their place.
- A long retrieval line is the exception. Executing it in parts would deadlock a client that sends the whole line before it
  reads. The first version admitted one such line at a time above a quarter of the bound, which would have closed pausing
  readers with three quarters free.

The buffer pool went away: no buffer is large enough any more for malloc to return it to the kernel each time.

## Who goes first

| Scheduler | Healthy client's slowest request beside 10,000 new clients |
| --- | --- |
| Round robin, or fair queuing by virtual time | Not built. A fair share among 10,000 is one turn in about a second. |
| Four levels by the job's work so far, with equal shares | 293 and 434 ms. Every greedy job starts small, so the burst filled the level of the healthy client's 100 KB gets. |
| Each level split by whether the connection has completed such a job before (kept) | 17 ms |

A round was first bounded by bytes. First touches of fresh huge pages made such rounds take tens of milliseconds, so it is
bounded by time; levels are still assigned by bytes, which does not depend on the machine's load. The page faults themselves
remain: on a cold tenant, 300 concurrent large sets delayed the healthy client by 49 to 218 ms on a virtual machine, and by 7 ms
once the memory had been touched. The benchmark touches it first.

## Remote reads

All reads of a worker share one connection to each lender, so the bytes in flight are the queue that a healthy get finds.
Each level has a window of 1 MiB. A value of 64 MiB was first read in one round, which outlasted the read timeout and made
the lender suspect: 12 of 20 gets missed. It is now read in rounds of 1 MiB while its connection keeps its share, and none missed.

## What the 10,000 clients found in the cache

5,000 stalled uploads closed all 2,500 slow readers of one value. The cleaner kept both kinds of chain from one budget; the
eviction of an upload did not advance the eviction clock, so the horizon fell to zero; and at a horizon of zero even a kept
chain was due. All three were fixed.

## Wakeups

Each parked writer had its own callback, and asked the kernel for its readable bytes on each retry. A saturating load of 1 MB
sets made 12 eventfd writes and 16 ioctls for each set. One callback for each worker and a remembered count made that 1 and 2.
The CPU time of a set did not change measurably (389 and 385 us).
