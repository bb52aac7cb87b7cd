# The main job at 813c450, on 400 machines

Release 0.3.0, measured on real processes in one run. It is the baseline of [the later runs](main-job-runs.md), and of [the next on 400 machines](main-job-400.md).

3,000 tenants of 128 MiB, with incompressible values of 2 KiB and default settings. The 500 surging tenants are on 100 machines of 4 cores, and
300 machines of 2 cores lend. Each machine also runs its tenants' open-loop load, with 4 connections for a surging tenant. A get fails after 2 s. Traffic goes through
tunnels that use the machines' own cores, with a round trip of 2 to 5 ms and about 150 MB/s. Processors differ by up to a factor of 2, and about 20 machines lost links.
Twenty lenders are frozen during `rack_loss`; their own tenants are not counted. Trading off ran afterwards on the same 100 surging machines.

| Phase | spike | steady | rack_loss | healed | second_wave | donor_surge | triple_load | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds; million gets/s | 45; 7.9 | 20; 7.9 | 20; 7.9 | 20; 7.9 | 45; 7.9 | 25; 8.7 | 25; 18.6 | |
| Database reads, millions | 34.4 | 11.1 | 12.2 | 11.4 | 120.8 | 50.4 | 168.1 | **408** |
| Of these, failed gets | 1.8 | 3.1 | 5.3 | 5.8 | 44.7 | 8.6 | 79.5 | **149** |
| Trading off, with no failed get | 52.8 | 23.2 | 22.9 | 22.6 | 104.9 | 55.6 | 145.2 | **427** |
| This build on loopback, with no fault | 32.3 | 7.1 | 4.8 | 3.2 | 83.2 | 33.8 | 93.0 | 258 |
| The limit: the optimum, with no fault | 32.3 | 7.1 | 4.8 | 3.2 | 82.6 | 29.7 | 65.3 | **225** |
| Surging machines' p50, ms (off: 0.3 to 0.5) | 3.6 | 8.8 | 11 | 11 | 7.7 | 11 | 864 | |
| Their p99, ms | 1,530 | 2,100 | 2,380 | 2,450 | 2,850 | 2,180 | 2,320 | |
| Their p99 with trading off | 6.0 | 8.3 | 8.5 | 7.0 | 8.1 | 8.2 | 13.5 | |
| p99 of the median machine | 32 | 37 | 323 | 145 | 2,450 | 1,020 | 2,250 | |
| Of the 90% machine | 2,060 | 2,850 | 3,050 | 3,120 | 6,780 | 3,460 | 2,920 | |
| Of the last machine | 3,120 | 5,300 | 5,300 | 5,170 | 10,600 | 6,380 | 5,300 | |
| Machines of the 100 with failed gets | 18 | 20 | 32 | 31 | 81 | 44 | 99 | |
| Their CPU: idle / stolen by the host, % | 38 / 12 | 32 / 15 | 29 / 15 | 29 / 14 | 29 / 14 | 25 / 10 | 21 / 9 | |
| Cores of the workers / maintenance / transfers | .68 / .10 / .08 | .67 / .11 / .08 | .62 / .15 / .11 | .62 / .15 / .11 | .50 / .30 / .18 | .58 / .26 / .17 | .70 / .32 / .14 | |
| Cores of the control thread (off: 0.02) | 0.05 | 0.10 | 0.18 | 0.15 | 0.20 | 0.22 | 0.23 | |
| Lease requests refused, % | 1 | 3 | 81 | 72 | 83 | 84 | 82 | |

The loopback and optimum rows are 100 times those of the same workload for 4 servers. The lending machines' part of the trading-off row is taken from the trading run.
So trading cuts the reads to **0.96, where the limit is 0.53**. No value was wrong in 1.9 billion gets. The final audit could not reach the machines with lost links. Nothing uses a disk.

- **Half, 90% and the last.** Joining took 3.9, 4.1 and 4.5 s. A surging machine had its first remote page after 7, 7 and 12 s, having used its local idle pages first.
  The 100 surging owners got their lent pages back as they filled, in 21 s, and evicted nothing.
- **Why the last were last.** In the first four phases they were slower machines: the median failing one had 29% to 34% of steal and remote reads of 10 to 15 ms, against 5% to 8% and
  4 to 5 ms. In `second_wave` it is the design: 13 of the 22 machines with under 3% of steal and sound links failed too.
- **What they waited for.** The collapse repeats on 4 machines. There, in `second_wave`, connections spent **88% to 97% of their busy time waiting for a free slot**, 1% to 10% on remote gets, and 1% executing.

| Cause | Where | Gain of a throwaway fix by itself: p99 in ms, failed gets (from 3,993 and 875,000, on the emulated link) |
| --- | --- | --- |
| The 200 ms limit applies to each write, and not to the queue behind it. Fills are held to the upload rate, and gets wait behind them. | `SpaceManager::update_writer_wait` | Evict instead of waiting: 13.5, 0 |
| The pacer takes jitter for a queue. Its window stays near 34 KiB, which is 20 of the link's 150 MB/s. `injected_latency` never reaches it. | `TransferPacer`, `LinkController::measure_delay` | A tenfold delay target: 17, 0, with 4% fewer misses than the first fix. At 500 Mbit/s it still collapses. |
| Remote segments hold back the eviction cutoff, so under overload the cleaner copies the same survivors again: 1,700 MB/s against 260. | `SpaceManager::update_clock` | At three times the load: 1,191 with the first fix, and 14 with both |

With a round trip of 200 µs, these suffice: 1 ms of jitter at 10 Gbit/s, twice the load at 1 Gbit/s, or a quiet link of 500 Mbit/s. A steady 3 ms does not.
On loopback, a cart sale with half writes and TTLs had a p99 of 23 to 29 s and 350,000 to 550,000 failed gets in three runs. 898d004 had 1, 2 and 34 s.
