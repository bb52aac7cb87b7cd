# N25: compression exceeds a small memory budget (open in part)

**Found by** an independent tester (a model). With `max_buffered = "4MiB"`, 8 workers and text of up to 256 KiB, a tenant of 64 MiB
peaked at 112 MiB against a budget of 93, and at 80 MiB without compression.

**Causes.** A training took twice its sample, whatever the budget. Each worker also has a zstd workspace and buffers, which are resident
as far as its largest value has used them.

**Fix.** A training takes at most three quarters of `max_buffered`. The same traffic then peaked at 95 MiB.

A thread now has a zstd workspace of its own only for values up to 8 KiB. Larger ones borrow one of 8 that the process shares, for the one call of zstd,
in which nothing else waits. A large frame's buffers are freed after their use. Peak MiB of a tenant of 16 MiB with `max_buffered = "4MiB"`, whose budget is 44.3 (one run each):

| Traffic | Workers | Before | After | Without compression |
| --- | --- | --- | --- | --- |
| One client at a time, 253 KB | 16 | 52.5 | 42.2 | |
| One client for each worker at once, 3 to 260 KB | 8 | 49 | 49 | 31 |
| | 16 | 69 | 59 | 34 |
| | 64 | 177 | 121 | 45 |

**Open.** Under concurrent traffic the shared workspaces take about 8 MiB, and each worker about 1.2 MiB more than without compression: the copies and the
decompressed form of large values, and what its malloc arena retains of them. The default of at most 8 workers with the default `max_buffered` has room for that.

**Failed.** With 4 shared workspaces, 8 workers still peaked at 46 MiB, and would have waited for each other. With one malloc arena as well they peaked at 42.5,
and 64 workers at 84, but then all threads share malloc's lock. Counting the workers in the check of the limits would refuse limits that are accepted today. Smaller tables cost ratio.
A bounded pool of the buffers could deadlock, since an append decompresses under its shard's lock, and the output is used until the write commits.

**Cost.** With the default, the largest sample is 24 MiB and not 32 MiB. At most 8 values above 8 KiB are compressed at once, and each takes a mutex and an
allocation. That was not timed.

**Tests.** `test_compression_stays_within_a_small_budget`, which fails without the shared workspaces and the freed buffers, and `ValueFrameTest.MoreThreadsThan*`.
`test_concurrent_compression_stays_within_a_small_budget` is expected to fail.
