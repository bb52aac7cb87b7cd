# N283: a move's source exceeded the memory budget

Found by an independent tester (a model). With overwrites of 110 MB/s on a link of 1 Gbit/s, the source peaked at 324 to 393 MiB, for a budget of 293 MiB.

## Cause

The snapshot copied the whole last round to the heap, which can be 1.25 s of the link.

## Fix

Only clients and maintenance write to a tenant's pages, and both are paused until the verdict. So the complete segments are now read as they are sent.
The index and the open segments are still compared on all CPUs, since one thread would need about 0.1 s for a large index (extrapolated). Once their changes have 4 MiB, the rest of them is streamed too.

## Cost

The peak is 288 to 290 MiB in four runs. The complete segments of the last round are encoded by one thread, as in the earlier rounds. The tester's case pauses for 1.0 to 1.1 s, which is the time of that round on its link.

## Tests

`MovedCacheTest.TheLastRoundBuffersOnlyItsLimitAndLeavesOutNoChange`. `test_moves_under_load_lose_no_item_and_no_reply` checks every value across such rounds.
