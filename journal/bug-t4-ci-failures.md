# T4: CI failed in two of three runs

Found by CI on an idle machine. Both failures were losses in the product, and both tests are unchanged.

**`test_parallel_bulk_loads_with_a_half_close_store_everything`** lost 5 writes. That is L1.

**`test_histories_cover_every_protocol_and_large_values`** timed out under ASan while it waited for most hits to be remote.

The first guess was that the test's threshold lay too close to the workload's steady state. On a busy machine the remote share of the
hits did fall from 0.73 to 0.44 within 20 s, in the release build too, so the test passed only if it looked early. But the hit ratio
fell with it, from 0.62 to 0.28, and the tenant evicted 28,000 of 80,000 stored items while it kept 2 MB in 23 MB of leased pages.

A build that printed the cleaner's state at each eviction showed one branch behind most of them: a writer that found no free slot
evicted at once if the link to its lender was lagging. A proxy that is short of CPU time makes a link lag all the time.

**Fix** (10d2b7f and its parent; see H4). A writer waits up to 200 ms for a slow link while leased memory is free. In one run of the same
load, the hit ratio then stayed at 0.77 to 0.84, and the remote share at 0.72 to 0.78.
