# What the fixes of 0.3.0 cost

Measured on an otherwise idle VM with 32 cores, 898d004 against 49f3f2d, three alternating runs. docs/performance.md has the table.

Pipelined writes cost 1.6 to 1.8 times the CPU, and a tenant's write throughput with 4 workers fell from about 2.5 to 1.4 million a second.
Gets are within the noise between runs. The runs do not separate the fixes. The likely parts are the history of writers and the poll before
each turn with writes (W2), and the compaction of thinner garbage before an eviction (L6, L18).

In the evicting Zipf cases the hit ratio was 2 to 3 points lower (80.3% to 78.0%), and in the uniform ones 1 point higher. The new build
served half as many requests in the same time, so the runs are not comparable on that; it was not looked into.

Not measured: unpipelined writes, overwrites of borrowed items, which now read the remote record first (R3), and the workload suites other than the demo.

A second measurement, 898d004 against 91f94fe, gave 1.7 to 2.3 times the CPU for pipelined writes and 1.3 for pipelined `mg`. The VM's host was
busy in two runs of the new build and one of the old; the first pair, which was quiet, gave 1.3 to 1.6. In H4's script the slowest get took 66 to 79 ms,
against 1,037 to 4,956 ms.

The database reads of the workloads with scarce memory, against 898d004, are in [scarce idle memory](scarce-idle-memory.md#cliff-and-batch_and_sale-on-quiet-cpus).
