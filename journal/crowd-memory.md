# The memory of a crowd of stalled clients

`test_crowd_of_clients` allows 10,000 stalled clients 64 MiB. They added 57 to 68.5 MiB, so the test failed about one run in three.
All figures are measured on real processes, on a loaded machine.

## Where it went

The first guess was the connection object, which had grown to 1,824 B. It is 18 MiB and does not vary, and the members that could
be allocated on first use are about 2 MiB of that. A log of each connection's buffers at the peak showed the rest:

| Part | MiB |
| --- | --- |
| Buffers taken before memory became scarce (a quarter of `max_buffered`) | 14 to 15 |
| Unexecuted rests of 2,500 retrieval lines, and unsent replies | 16 to 20 |
| 4 KiB of each upload that waited for cache space | 4 to 7 |
| After a pause of the server: reading ahead, up to half of `max_buffered` and then 4 KiB for each connection | 0 to 32 |

The last part causes the outliers. Any pause of 10 ms starts a round in which all active connections read ahead, and a busy machine
has such pauses. Stopping the server for 60 ms about twice a second reproduces it.

## Changes, each on top of the previous

| Change | Added MiB | With pauses |
| --- | --- | --- |
| None | 58.6 to 61.6 (9 runs) | Not measured |
| A turn without memory reads 384 B first, so a blocked value stays in the kernel | 54.8 to 60.0 (6) | Not measured |
| The connections count toward the quarter, for at most half of it | 46.2 to 50.1 (4), but up to 75.9 with eight tests at once | 66.6 to 77.5 (3) |
| They also count toward the half for reading ahead. Without memory, that stops at a large value. | 49.1 to 49.2 (3) | 50.2 to 57.4 (6) |

The cost: with 10,000 connections and the default `max_buffered`, reading ahead has 16 MiB instead of 32. With 1,000 it has 30.

A lower limit only for uploads that wait for cache space did not help: in a round, most connections have not been read yet.
