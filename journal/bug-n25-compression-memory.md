# N25: compression exceeds a small memory budget (open in part)

**Found by** an independent tester (a model). With `max_buffered = "4MiB"`, 8 workers and text of up to 256 KiB, a tenant of 64 MiB
peaked at 112 MiB against a budget of 93, and at 80 MiB without compression.

**Causes.** A training took twice its sample, whatever the budget. Each worker also has a zstd workspace and buffers, which are resident
as far as its largest value has used them.

**Fix.** A training takes at most three quarters of `max_buffered`. The same traffic then peaked at 95 MiB.

**Open.** The workers' part is not in the budget. Counting it would refuse limits that are accepted today, and smaller tables cost
ratio. With one value of 253 KB, a worker keeps 1.4 MiB more than without compression, of which 740 KiB is the workspace, so smaller tables
would not suffice. The default `max_buffered` leaves room for about 40 workers. A bounded pool of contexts would hold the budget, but an append decompresses
under its shard's lock, and the output is used until the write commits, so a wait for a context could deadlock. It was not built.

**Cost.** With the default, the largest sample is 24 MiB and not 32 MiB.

**Test.** `test_compression_stays_within_a_small_budget`, which is expected to fail.
