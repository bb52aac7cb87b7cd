# Emulated links and the regression matrix

The [main job at 813c450](main-job-813c450.md) collapsed on real machines, and no benchmark on one machine had shown it. They all ran on
loopback, which has no jitter and no rate. `injected_latency` delays replies above the pacer, so the pacer only ever saw a perfect link.
All figures here are measured on real processes, on VMs with AMD EPYC cores.

## How to emulate a link

| Option | Why not, or why |
| --- | --- |
| `tc netem` | The development kernel lacks it, and so may others'. `tbf` gives a rate, but no delay. |
| A TCP proxy | It acknowledges bytes itself, so the sender's TCP never sees the link, and gossip over UDP needs a second path. Not built. |
| One namespace and one TUN device that rewrites addresses | An outgoing connection does not identify its server, so all servers would share one queue. Not built. |
| Two namespaces, the borrower's and the lenders' | The first reproduction of the collapse. It allows one borrower, and no lender has a link of its own. |
| **A namespace and a TUN device for each server** | Any workload runs unchanged, and the relay counts peer bytes for every build, also for those without that metric. |

The namespaces have no names and the clients have one too, so nothing needs to be cleaned up: the kernel removes them with their last process.
Servers start through `nsenter`, so no thread has to return to an earlier namespace, which an unprivileged user could not do.

`LinkModel` reads no clock and is tested in virtual time. A packet queues twice, at its source and at its destination. Reserving both
queues when it is sent would be simpler, but then one source's backlog would delay every other source's packets to that destination.

Jitter is drawn once a millisecond for each destination. Packets stay in order, so each waits for the slowest before it, and a draw for each
packet would make the delay grow with the packet rate.

The relay and the thread that sends SIGSTOP each have a copy of one seeded pause schedule, so they share no state. Static memcached is paused too.
Its p99 in `pausing_host` is 13 ms, which is the floor for that row.

### Accuracy

One TCP connection of a Python script between two namespaces: 300 round trips, and then 2 s of bulk data. One run each.

| Link | Round trip, ms: minimum / mean / p99 | Payload, Mbit/s |
| --- | --- | --- |
| 100 µs, 10 Gbit/s | 0.29 / 0.44 / 0.77 | 6,285 |
| 200 µs, 100 Mbit/s | 0.39 / 0.58 / 0.92 | 96 |
| 2 ms and 2 ms of jitter, 1,200 Mbit/s | 2.6 / 4.6 / 9.1 | 1,147 |

So thread wake-ups add about 0.35 ms to a round trip, and one connection does not reach 10 Gbit/s. The fast link of most rows is therefore
slower than loopback: at e5a3ce7 the p99 of `carts_100` and `carts_300` was 2.2 and 16 ms on loopback, and 7.7 and 72 ms over that link.

## The rows

A run must be short for 17 rows and four systems to fit a quarter of an hour, so tenants are small and a prefill of four times their size fills
borrowed memory before the first phase. Servers stop without a drain. The collapse still appears within 15 s: at 813c450, `link_jitter` has a p99 of
3.3 s and 291,000 failed gets, and trading off has 1.4 ms and none.

`overload` sends 48,000 gets/s. At 813c450 its p99 was 7 ms at 16,000, 102 ms at 24,000 and 2.1 s at 32,000.

Compressible values are slices of 16 MiB of generated JSON, at offsets that depend on the key and the version. A corpus would have needed outside data
or a file in the repository, has a limited number of keys, and cannot carry a version, so it would not detect a stale value.

## Wrong guesses

- The first matrix reported wrong values at 813c450, in `overload`. The checker was at fault: it took the documented `NOT_STORED` of a `set` whose first pieces were
  evicted for a corrupt reply. No earlier workload had overloaded a tenant with values that arrive in pieces. It now counts a failed write and requires a miss afterwards.
- Two single runs showed 15% and 24% more CPU in `json_2kb`, and the static zstd was suspected. A profile of both builds showed 7% less. That row keeps both workers
  busy, half of the time in zstd, so one run of it says little.
- 100 MB/s of carts was expected to collapse at 813c450. Within 11 s, only 300 MB/s does.

## The figures in the manual

They are those of 93008d97. See [the comparison with 0.3.0 and the baseline](matrix-against-813c450.md#the-release-at-93008d97), and [all suites and traces](matrix-against-813c450.md#the-suites-and-the-traces).

## The suites at d68d1a3

One run of each at d68d1a3, on loopback; * marks `held-out`. Figures above 100% come from eviction that is better than the optimum's LRU.

| Workload | `fleet` | Optimum | Gain captured |
| --- | --- | --- | --- |
| `large_values` | 0.093 | 0.082 | 99% |
| `cliff` | 0.177 | 0.115 | 93% |
| `one_sale` | 0.207 | 0.207 | 100% |
| `small_values` | 0.257 | 0.257 | 100% |
| `batch_and_sale`* | 0.278 | 0.194 | 89% |
| `drifting_hot_set` | 0.298 | 0.281 | 98% |
| `drifting_feeds`* | 0.344 | 0.333 | 98% |
| `concentrated_idle` | 0.365 | 0.364 | 100% |
| `successive_surges` | 0.398 | 0.368 | 95% |
| `remote_tier` | 0.400 | 0.428 | 105% |
| `donor_surge` | 0.405 | 0.372 | 95% |
| `three_loops`* | 0.412 | 0.379 | 95% |
| `rolling_peaks`* | 0.449 | 0.440 | 98% |
| `mixed_fleet` | 0.462 | 0.451 | 98% |
| `mass_spike` | 0.464 | 0.459 | 99% |
| `carts` | 0.484 | 0.474 | 98% |
| `ticket_release`* | 0.488 | 0.488 | 100% |
| `scan` | 0.554 | 0.554 | 100% |
| `correlated_spike` | 0.626 | 0.623 | 99% |
| `near_fit`* | 0.756 | 0.620 | 64% |
| `no_idle_memory` | 0.874 | 0.817 | 69% |
| `uneven_shortage`* | 0.940 | 0.877 | 49% |
| `flat_curves`* | 0.973 | 0.980 | 138% |
| `write_mostly` | 0.980 | 0.889 | 18% |
