# Benchmarks of releases 0.1.0 to 0.3.0

The figures that docs/benchmarks.md had at 813c450. Except in the first section, they are from releases before 0.3.0.

## Release 0.3.0 against 0.2.0 (measured)

These are the medians of three alternating runs of `demo` and 24
workloads of `tuning` and `held-out`, with `--systems fleet`, six at a time on a 32-core EPYC VM. 0.3.0 is commit 19592de. No run had a wrong value or a failed get.

| Workload | Database reads of 0.3.0, relative to 0.2.0 |
| --- | --- |
| `uneven_shortage` | 1.13 |
| `batch_and_sale` | 1.10 |
| `no_idle_memory` | 1.08 |
| `cliff` | 1.06 |
| `near_fit` | 1.05 |
| `three_loops` | 1.01, and 1.30 in one run |
| `demo` and the other 18 | 0.97 to 1.02 |

## Database reads (measured)

Real processes over loopback, beside Debian's memcached 1.6.18, on a 32-core EPYC VM at a load of 60 to 100. Tenants have 32 MiB or
more. The workloads last 20 to 45 s and state `idle_age = "2s"`; all other settings are the defaults. Each figure is one run of:

```sh
build/bin/memtide-bench run bench/workloads/DIRECTORY/NAME.toml --sequential
```

Reads are relative to static memcached. The runs marked † fell behind their schedule and were repeated with `--slowdown` 2 or 2.5.
No listed run had a wrong value or a failed get. Where memory is scarce, runs differ by 1 to 3 points of gain captured, and
`three_loops` by far more. The last two columns are the median time until a surge has its first added page, and the share of its
new items that it evicts.

| Workload | `fleet` | Optimum | Gain captured | Release 0.1.0 | First page, ms | Evictions |
| --- | --- | --- | --- | --- | --- | --- |
| `large_values` | 0.094 | 0.069 | 97% | 0.084 | 58 | 13.6% |
| `demo` | 0.114 | 0.114 | 100% | 0.114 | 15 | 0.0% |
| `ecommerce`† | 0.150 | 0.149 | 100% | 0.149 |  | 3.0% |
| `cliff` | 0.187 | 0.115 | 92% | 0.154 | 351 | 37.4% |
| `one_sale` | 0.199 | 0.199 | 100% | 0.199 | 56 | 0.0% |
| `small_values` | 0.247 | 0.247 | 100% | 0.247 | 275 | 0.0% |
| `batch_and_sale` | 0.251 | 0.186 | 92% | 0.234 | 388 | 30.2% |
| `drifting_hot_set`† | 0.295 | 0.274 | 97% | 0.286 |  | 51.8% |
| `concentrated_idle`† | 0.327 | 0.327 | 100% | 0.327 |  | 0.0% |
| `drifting_feeds` | 0.337 | 0.323 | 98% | 0.331 | 106 | 27.0% |
| `three_loops` | 0.354 | 0.379 | 104% | 0.244 | 515 | 66.2% |
| `donor_surge`† | 0.389 | 0.354 | 94% | 0.375 |  | 35.5% |
| `successive_surges` | 0.401 | 0.360 | 94% | 0.386 | 103 | 29.4% |
| `rolling_peaks` | 0.445 | 0.422 | 96% | 0.436 | 190 | 5.9% |
| `mass_spike` | 0.450 | 0.446 | 99% | 0.452 | 208 | 23.5% |
| `carts`† | 0.450 | 0.454 | 101% | 0.463 |  | 2.8% |
| `mixed_fleet` | 0.452 | 0.440 | 98% | 0.450 | 166 | 0.0% |
| `ticket_release` | 0.473 | 0.471 | 100% | 0.472 | 180 | 0.0% |
| `scan` | 0.543 | 0.543 | 100% | 0.543 | 36 | 1.2% |
| `correlated_spike`† | 0.609 | 0.602 | 98% | 0.611 |  | 20.3% |
| `near_fit` | 0.703 | 0.606 | 75% | 0.697 |  |  |
| `twitter` | 0.733 | 0.733 | 100% | 0.733 | 2,769 | 0.0% |
| `no_idle_memory` | 0.764 | 0.778 | 107% | 0.679 |  |  |
| `uneven_shortage` | 0.796 | 0.854 | 139% | 0.757 |  |  |
| `write_mostly`† | 0.935 | 0.847 | 42% | 0.926 |  |  |
| `flat_curves` | 0.957 | 0.975 | 170% | 0.968 |  |  |

The traces are Twitter's cluster 52 (twitter/cache-trace) and headissue GmbH's `orm-busy`, both under CC BY 4.0. Figures above 100%
come from eviction that is better than the optimum's LRU. These capture under 95%:

| Workload | Cause |
| --- | --- |
| `batch_and_sale`, `cliff` | The optimum knows each phase in advance. The first pass of a loop looks like a scan, and gets only idle pages. |
| `donor_surge`, `successive_surges`, `near_fit` | The optimum has no [overhead pages](../docs/architecture.md#log). On simulated caches without them, the market captures 99% or more. |
| `write_mostly` | With 90% sets, garbage takes memory. Its tenants are alike, so `fleet` reads as much as `off`. |

Where memory is scarce, the market gives pages to whoever gains more, as the optimum does. Only a floor prevents that. Peak
reads fall much less than total reads, because a sale's first read of each key is compulsory.

### Tenants that are quiet

`bench/run_suite.sh market` uses the default `idle_age`. None of these tenants misses anything.

| Workload | Tenant | Neighbor | Its gets |
| --- | --- | --- | --- |
| `quiet_beside_scan` | Fills 90% of 256 MiB, is silent for 60 s, reads everything | Scans at 5 MB/s | 223,000 |
| `periodic_beside_small_gain` | Busy for 10 s in every minute | Would gain a few hits | 1,193,000 |
| `slow_beside_scan` | 5 gets a second over all of its memory | Scans | 618 |
| `quiet_beside_sale` | 26,000 carts in 32 MiB | A sale, beside empty servers | 26,000 |

### 1,000 servers on one machine

`build/bin/memtide-bench run bench/workloads/scale/fleet_1000.toml --systems fleet,off,optimum` runs 1,000 processes and
3,000 tenants of 2 to 4 MiB, with 64 KiB pages, and 500 of them spike at once. In one run of release 0.1.0 on 18 cores, `fleet` had
0.166 of the reads of `off` and captured 99.9% of the optimum's gain. There was no wrong value or failed get, and the
audit was exact. The first remote page took 3.2 s, 109 tenants did worse than with `off`, and the worst donor lost 4.6
points. [Scale](../docs/scale.md) has the run on real machines.

## One tenant against LRU (simulated)

The [search for losses](../tools/README.md#the-search-for-losses) at commit `4601156`, on seeds that were not used for tuning:

```sh
build/bin/memtide-sim search --first-seed 1000000 --seeds 1000 --max-size 16GiB --memory 20GiB --check
```

| Figure | All | Local | Borrowing |
| --- | --- | --- | --- |
| Workloads | 1,000 | 701 | 299 |
| Within 1.05 times the misses of LRU at 90%, plus 0.2 points | 998 | 700 | 298 |
| Within 1.15 times, plus 1 point | 1,000 | 701 | 299 |
| Misses against LRU at equal memory, geometric mean | 0.901 | 0.903 | 0.897 |
| The same in the first turnover after a change | 0.975 | 0.998 | 0.921 |
| Bytes copied for each byte written | 1.48 | 1.23 | 2.06 |
| Page bytes transferred for each byte written | 0.78 | 0 | 2.59 |

The worst seed, 1000465, misses 1.75% of its gets where LRU at equal memory misses 1.00%. No value was wrong.
At commit `b210f34`, the 1,000 seeds from 2000000 gave 999 and 1,000 workloads within the two bounds, and a geometric mean of 0.87.

## One tenant against memcached (measured)

One run of each workload in `bench/workloads/cache` on a busy 32-core VM. A tenant that borrows is compared with a memcached
that has all of the memory (`--systems fleet,pooled`), and the others with one of their size (`--systems off,static`).

| Workload | Traffic | memtide's misses | memcached's |
| --- | --- | --- | --- |
| `read_once`, `large/read_once_large_tenant` | Each value is read once, after 45% of 128 MiB or 4 GiB has been rewritten | 0 | 0 |
| `sessions_among_pages` | Sessions among Zipf page reads | 31.6%, no session | 32.7%, no session |
| `half_page_values` | 393 MiB of 550 KB values in 512 MiB | 0 | 0 |
| `quarter_page_values_borrowed` | 400 MiB of 270 KB values in 256 MiB, beside a lender | 0 | 0 |
| `multi_page_values` | Values of 1.5 to 5 MB | 0 | 0 |
| `large/surge_to_six_times` | 512 MiB surges to 3 GiB | 0.13% | 0.11% |
| `large/borrow_sixteen_times` | 256 MiB borrows 4 GiB, with `--slowdown 2` for memtide | 0.01% | 0.00% |

The surging tenant has 2% more misses than memcached while it grows. At its full rate the last workload reads 470 MB/s of
borrowed values through one worker thread, and 4% to a third of its gets timed out, depending on the machine. The worker then uses
87% of a core. It decrypts each value twice, for TLS and for its seal; that share has not been profiled.

`large/neighbor_latency` (`--systems fleet --threads 3`) fills a 16 GiB tenant with 500,000 sets per second and then lends
its pages. In three runs on an idle 32-core AMD EPYC VM, the slowest get of another tenant on that server took 8, 11 and
114 ms during the fill, with a p99 of 0.5 to 0.9 ms, and at most 3.2 ms while pages were lent.

## The data path

Measured with `memtide-bench throughput`, on real processes over loopback, on a VM with 32 AMD EPYC cores.

Release 0.2.0 had these ratios to memcached 1.6.18 with 16 pipelined commands. From 100 KB up, both servers copy a value once, in the kernel.

| | 10 B | 100 B | 1 KB | 10 KB | 100 KB | 1 MB |
| --- | --- | --- | --- | --- | --- | --- |
| `mg` | 2.33 | 2.30 | 1.67 | 1.27 | 1.07 | 1.02 |
| `ms` | 3.33 | 3.65 | 3.28 | 3.23 | 1.01 | 1.13 |


### Overflow to lenders

Saturating writers (`remote --filter overflow --systems memtide --baseline OLD`, at commit `14f2b97`) overflow 894 MB/s of new 1 KB items,
854 MB/s of new 32 KB items, and 206 MB/s with 32 KB overwrites and gets. The last is 0.67 of 0.1.0's rate. That commit has no
[pacing](../docs/flow-control.md) and no TLS. Items are evicted when demotion or new leases lag behind the writes.


### Measured only for release 0.1.0

These suites have not been repeated with the present cache and transport. Figures are at commit `de5b1b5`.

| Suite and options | Result |
| --- | --- |
| `connections --duration 400ms` | From 100 to 10,000 connections, 1.2 to 1.4 times memcached on unpipelined gets and 2.9 to 3.0 times on multi-gets of 32 |
| `threads --systems memtide,canned --duration 300ms --repeats 2` | 8 threads serve 10.3 million keys/s in multi-gets, at 61% efficiency. The canned server, which stores nothing, reaches 63%. |
| `size --systems memtide --max-memory 32GiB --duration 500ms` | A multi-get costs 0.68 µs a key at 1 GiB and 0.73 µs at 32 GiB. Larger tenants have not been run. |
| `latency --duration 2s --repeats 7` | p99 equals memcached's at low rates (348 µs), and is 631 µs against 2,982 µs at 70% of memcached's maximum |
| `remote --filter " us," --duration 500ms` | Saturated remote multi-gets, with the lenders' CPU, are 1.2 times as cheap as memcached's local ones |
| `remote --filter own --systems memtide --repeats 5 --duration 500ms` | 100,000 remote reads/s raise a lender's own p99 by 11% on shared cores, and not at all on its own |
