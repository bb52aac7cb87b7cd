# Sizing advice

## Problem

An operator wants to know how much memory can go, which tenants to resize, and what trading saved last week. The estimator's
curve covers the last seconds, and nothing survived a restart.

## Decisions

Only the chosen designs were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| What to keep | Eight numbers for each tenant and hour. While the hour lasts, the misses at 73 sizes are summed over its gets. | Keeping each hour's curve is ten times the file. The largest size that any second's curve asks for follows its noise. |
| What a tenant needs | The least memory with the misses that it had, within 2% | The knee of the curve: a Zipf curve has none. A tolerance of one point of hit ratio doubles the reads of a tenant at 99%. |
| What the fleet needs | The sum for each hour, and then the worst hour, for each group of servers that trade | The sum of the tenants' peaks ignores trading. It is printed beside it. |
| A server without a record of an hour | Counts with its peak | Counting it as 0 would advise removing a new server's memory |

## Applying the advice

Real processes on one busy machine (load average about 60), one run each. `memtide-bench configure` wrote the servers' files and
`memtide-bench drive` ran the workload. After `memtide report --json` the fleet was restarted with the advised sizes and default
floors, and the same requests ran again. Misses are the servers' counts over all phases, in thousands.

| Workload | Pool (MiB) | Misses, trading | Misses, no trading | Saved: measured | Saved: reported | Suggested pool | Its misses, no trading |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `demo` | 460 | 30.6 | 235.2 | 204.6 | 235.1 | 506 | 30.5 |
| `mixed_fleet` | 1,152 | 341.0 | 626.0 | 285.0 | 369.2 | 1,199 | 338.1 |
| `carts` | 480 | 398.0 | 740.6 | 342.6 | 345.8 | 534 | 388.6 |
| `scan` | 384 | 535.0 | 898.7 | 363.8 | 432.6 | 429 | 535.1 |
| `concentrated_idle` | 1,728 | 172.9 | 475.3 | 302.4 | 322.8 | 1,689 | 172.6 |
| `one_sale` | 480 | 114.3 | 473.5 | 359.2 | 425.9 | 484 | 114.3 |
| `write_mostly` | 768 | 24.9 | 24.2 | -0.7 | 0.0 | 1,308 | 10.0 |

The advice is safe, and cautious. These workloads are built so that the sale uses the idle memory, and their tenants have a few
dozen pages, so the headroom of 15% and 4 pages leaves nothing to remove in six of them. In `tests/cli/test_report.py` a pool of
146 MiB shrinks to under 64 MiB while the misses fall. No run lasted over an hour, so sharing between hours is tested only in
simulated time.

The reported savings are too high by up to 30%. The curve is an LRU cache's, and memtide without trading probably misses less than
that; this was not isolated. The first run of `carts` served 2.7% fewer gets than the others, which favors its figure with trading.

**Trading at the advised sizes** gave the same misses as no trading, within 1%, on the four other workloads with a sale. On `concentrated_idle` it had 8% more. On
`scan`, where the scanning tenant shrinks to 6 pages, 1.5% to 4.4% of the gets timed out, and none did without trading.
