# The regression matrix at 4cd345b, against 813c450

Measured on real processes, on an otherwise idle VM with 32 AMD EPYC cores: five rows at a time, on 6 CPUs each. Cells are medians of three
alternating runs. No run had a wrong value or a failed audit. [regression-matrix.md](regression-matrix.md) has the method and its limits.

```sh
memtide-bench matrix --build old=OLD/build/bin --build new=build/bin --repeats 3
```

Latencies are in ms, CPU in seconds, and RSS and peer bytes in MiB. `off` is 4cd345b without trading. `static` is memcached 1.6.18, whose RSS is low because it never
touches the memory of the nearly empty lenders.

| Row | System | Reads | p99 | p99.9 | Donor p99 | Failed gets | Failed writes | CPU | RSS | Peer bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `roomy` | 813c450 | 102,296 | 2.39 | 7.7 | 0.73 | 0 | 0 | 14.0 | 909 | 567 |
|  | 4cd345b | 102,296 | 2.02 | 5.3 | 0.66 | 0 | 0 | 12.7 | 912 | 590 |
|  | off | 233,635 | 0.61 | 1.2 | 0.81 | 0 | 0 | 7.7 | 899 | 0 |
|  | static | 258,680 | 0.61 | 1.4 | 0.84 | 0 | 0 | 6.8 | 104 | - |
| `full` | 813c450 | 136,430 | 4.65 | 14.0 | 0.70 | 0 | 0 | 21.2 | 387 | 1,504 |
|  | 4cd345b | 138,807 | 3.51 | 5.8 | 0.61 | 0 | 0 | 17.2 | 392 | 1,504 |
|  | off | 226,155 | 0.57 | 0.9 | 0.73 | 0 | 0 | 8.8 | 370 | 0 |
|  | static | 254,788 | 0.58 | 1.9 | 0.78 | 0 | 0 | 7.8 | 96 | - |
| `one_connection` | 813c450 | 44,085 | 2.46 | 5.8 | 0.66 | 0 | 0 | 8.4 | 383 | 323 |
|  | 4cd345b | 39,850 | 2.02 | 7.0 | 0.57 | 0 | 0 | 7.7 | 390 | 398 |
|  | off | 78,861 | 0.38 | 3.2 | 0.42 | 0 | 0 | 6.2 | 370 | 0 |
|  | static | 84,987 | 0.32 | 1.4 | 0.41 | 0 | 0 | 6.3 | 95 | - |
| `pool` | 813c450 | 39,065 | 1.56 | 2.7 | 0.78 | 0 | 0 | 16.6 | 382 | 479 |
|  | 4cd345b | 39,354 | 1.26 | 1.9 | 0.58 | 0 | 0 | 14.1 | 389 | 437 |
|  | off | 78,736 | 0.93 | 1.5 | 0.42 | 0 | 0 | 9.7 | 370 | 0 |
|  | static | 84,994 | 0.88 | 1.4 | 0.42 | 0 | 0 | 8.7 | 95 | - |
| `values_200b` | 813c450 | 284,923 | 2.39 | 3.9 | 0.71 | 0 | 0 | 18.5 | 382 | 405 |
|  | 4cd345b | 287,059 | 2.02 | 2.6 | 0.55 | 0 | 0 | 15.3 | 388 | 432 |
|  | off | 592,290 | 0.61 | 0.9 | 0.91 | 0 | 0 | 8.8 | 370 | 0 |
|  | static | 627,616 | 0.58 | 1.6 | 0.94 | 0 | 0 | 10.9 | 96 | - |
| `values_200kb` | 813c450 | 2,724 | 11.67 | 27.5 | 0.93 | 0 | 0 | 13.6 | 386 | 2,834 |
|  | 4cd345b | 2,792 | 3.44 | 8.5 | 1.20 | 0 | 0 | 10.4 | 392 | 3,385 |
|  | off | 5,108 | 0.58 | 2.7 | 0.32 | 0 | 0 | 3.7 | 370 | 0 |
|  | static | 5,791 | 0.43 | 0.7 | 0.28 | 0 | 0 | 1.5 | 96 | - |
| `json_2kb` | 813c450 | 66,211 | 3.51 | 7.9 | 1.69 | 0 | 0 | 27.7 | 255 | 136 |
|  | 4cd345b | 66,206 | 2.85 | 5.0 | 1.39 | 0 | 0 | 27.5 | 263 | 141 |
|  | off | 107,200 | 1.36 | 2.5 | 2.05 | 0 | 0 | 21.2 | 246 | 0 |
|  | static | 151,118 | 0.81 | 1.1 | 0.45 | 0 | 0 | 5.1 | 66 | - |
| `json_100kb` | 813c450 | 2,137 | 4.26 | 13.8 | 1.49 | 0 | 0 | 9.6 | 232 | 489 |
|  | 4cd345b | 2,145 | 3.70 | 8.1 | 1.46 | 0 | 0 | 8.3 | 238 | 475 |
|  | off | 3,064 | 2.79 | 6.0 | 1.29 | 0 | 0 | 8.4 | 222 | 0 |
|  | static | 4,776 | 0.35 | 0.5 | 0.25 | 0 | 0 | 1.5 | 64 | - |
| `carts_100` | 813c450 | 233,361 | 26.48 | 50.9 | 1.02 | 0 | 0 | 27.3 | 586 | 2,039 |
|  | 4cd345b | 240,175 | 12.71 | 45.6 | 1.02 | 0 | 0 | 21.4 | 592 | 1,954 |
|  | off | 335,413 | 0.89 | 4.0 | 0.71 | 0 | 0 | 12.7 | 563 | 0 |
|  | static | 366,171 | 0.66 | 1.6 | 0.65 | 0 | 0 | 10.3 | 101 | - |
| `carts_300` | 813c450 | 306,409 | 2785.02 | 2986.3 | 1.20 | 167,531 | 167,557 | 34.0 | 599 | 4,403 |
|  | 4cd345b | 258,171 | 182.45 | 241.2 | 0.93 | 0 | 0 | 25.7 | 623 | 3,080 |
|  | off | 298,561 | 4.52 | 55.1 | 1.02 | 0 | 0 | 14.1 | 570 | 0 |
|  | static | 322,613 | 0.83 | 3.9 | 0.91 | 0 | 0 | 9.5 | 105 | - |
| `link_jitter` | 813c450 | 436,360 | 3120.56 | 3724.5 | 0.76 | 277,841 | 2,831 | 14.1 | 788 | 384 |
|  | 4cd345b | 289,729 | 22.28 | 40.4 | 1.02 | 0 | 0 | 15.6 | 786 | 882 |
|  | off | 340,579 | 0.86 | 1.8 | 0.76 | 0 | 0 | 9.7 | 760 | 0 |
|  | static | 348,144 | 0.83 | 1.6 | 0.61 | 0 | 0 | 9.0 | 221 | - |
| `link_jitter_single` | 813c450 | 440,533 | 2315.26 | 2449.5 | 0.71 | 284,361 | 2,839 | 12.5 | 785 | 369 |
|  | 4cd345b | 289,689 | 22.28 | 30.7 | 1.01 | 0 | 0 | 10.5 | 787 | 876 |
|  | off | 341,009 | 0.49 | 1.4 | 0.50 | 0 | 0 | 5.1 | 759 | 0 |
|  | static | 348,136 | 0.43 | 2.2 | 0.42 | 0 | 0 | 4.9 | 221 | - |
| `link_500mbit` | 813c450 | 305,894 | 2248.15 | 2516.6 | 0.88 | 20,196 | 220 | 20.6 | 789 | 638 |
|  | 4cd345b | 301,882 | 5.70 | 9.8 | 0.84 | 0 | 0 | 20.0 | 786 | 609 |
|  | off | 340,999 | 0.88 | 2.6 | 0.78 | 0 | 0 | 9.4 | 760 | 0 |
|  | static | 348,200 | 0.81 | 1.6 | 0.63 | 0 | 0 | 9.0 | 221 | - |
| `link_100mbit` | 813c450 | 136,268 | 5033.16 | 5570.0 | 0.49 | 122,715 | 0 | 7.3 | 341 | 76 |
|  | 4cd345b | 67,360 | 2919.24 | 3187.7 | 0.75 | 15,594 | 0 | 7.6 | 352 | 175 |
|  | off | 101,843 | 0.53 | 2.1 | 0.42 | 0 | 0 | 9.0 | 321 | 0 |
|  | static | 98,505 | 0.39 | 0.5 | 0.35 | 0 | 0 | 6.7 | 44 | - |
| `pausing_host` | 813c450 | 1,680,103 | 3456.11 | 4496.3 | 1.06 | 1,542,474 | 15,414 | 13.0 | 789 | 406 |
|  | 4cd345b | 749,844 | 289.41 | 323.0 | 2.05 | 0 | 0 | 22.5 | 801 | 1,805 |
|  | off | 954,797 | 13.76 | 23.9 | 1.26 | 0 | 0 | 16.8 | 761 | 0 |
|  | static | 986,862 | 13.24 | 22.8 | 1.79 | 0 | 0 | 22.4 | 224 | - |
| `neighbor` | 813c450 | 98,944 | 144.70 | 178.3 | 0.99 | 0 | 0 | 19.4 | 417 | 1,989 |
|  | 4cd345b | 91,405 | 6.09 | 9.8 | 0.78 | 0 | 0 | 16.7 | 417 | 3,592 |
|  | off | 144,192 | 1.98 | 3.2 | 0.76 | 0 | 0 | 6.6 | 390 | 0 |
|  | static | 160,731 | 1.85 | 2.7 | 0.58 | 0 | 0 | 4.3 | 118 | - |
| `overload` | 813c450 | 162,289 | 2449.47 | 2986.3 | 3.11 | 58,494 | 1,189 | 39.2 | 398 | 4,714 |
|  | 4cd345b | 154,436 | 2181.04 | 2248.1 | 1.85 | 29,949 | 623 | 32.8 | 418 | 7,600 |
|  | off | 314,582 | 1.39 | 4.9 | 0.93 | 0 | 0 | 25.6 | 373 | 0 |
|  | static | 307,951 | 0.84 | 1.8 | 1.04 | 0 | 0 | 20.3 | 106 | - |

## What got worse

These are all the figures in which every run was worse than every run of 813c450, by more than the margin for noise.

| Row | Figure | 4cd345b | 813c450 | Reason |
| --- | --- | --- | --- | --- |
| `link_jitter` | Peer bytes | 864 to 893 | 377 to 389 | The pacer now uses a link that has jitter, and over a quarter of a million more gets are served |
| `link_jitter_single` | Peer bytes | 870 to 891 | 347 to 394 | The same |
| `pausing_host` | Peer bytes | 1,778 to 1,833 | 336 to 413 | The same: 813c450 failed 1.5 million gets |
| `pausing_host` | CPU | 22.1 to 23.1 | 12.7 to 13.1 | Likewise |
| `link_100mbit` | Peer bytes | 155 to 184 | 65 to 78 | Writers no longer stall the connections, so remote hits fill the link |
| `neighbor` | Peer bytes | 3,451 to 3,610 | 1,896 to 2,099 | Probably uploads that now keep up with the fills: 8% fewer reads, at a p99 of 6 ms instead of 145. Not broken down. |

Within the margins, reads rose by 2% to 3% in `full`, `values_200kb` and `carts_100`, and RSS by up to 24 MiB.

## What still misses its target

The waits are from `memtide_tenant_request_state_seconds_total`, in single runs at 8acb56b or 3ef746a.

| Row | Result | Where the time goes |
| --- | --- | --- |
| `carts_100`, `carts_300` | No failed get, but a p99 of 13 and 182 ms. The target, twice that of `off` plus 1 ms, is 2.8 and 10 ms. | 83% and 74% of the connections' busy time is `remote_read`, and 0% and 4% is `free_slot`. On loopback the p99 was 2.2 and 16 ms. |
| `pausing_host` | No failed get, but a p99 of 289 ms, against 14 without trading | Not measured |
| `link_100mbit` | 15,594 failed gets | Remote hits fill the link, the backlog is in the clients' sockets, and no read is shed |
| `overload` | 29,949 failed gets. Single runs ranged from 0 to 82,476. | `remote_read` and `remote_window`. Workers, lenders, the relay and the load share 6 CPUs. |

## The tuning and held-out workloads

Database reads on loopback, in one run each, six workloads at a time on 5 CPUs each. The first two columns alternated. The others ran later, while the VM's
host was busy. No get failed. Single runs of `large_values`, `batch_and_sale` and `three_loops` differ by 4% to 11% from 813c450, and were not repeated.

| Workload | 813c450 | b50b179 | 4cd345b | Static | Optimum |
| --- | --- | --- | --- | --- | --- |
| `batch_and_sale` | 194,717 | 202,586 | 201,243 | 722,725 | 139,961 |
| `carts` | 387,636 | 387,494 | 387,599 | 800,514 | 379,625 |
| `cliff` | 194,268 | 193,559 | 193,990 | 1,094,527 | 126,099 |
| `compulsory_misses` | 155,825 | 155,831 | 155,768 | 155,834 | 155,994 |
| `concentrated_idle` | 172,581 | 172,566 | 172,596 | 473,490 | 172,566 |
| `correlated_spike` | 256,108 | 255,966 | 256,129 | 408,852 | 254,526 |
| `donor_surge` | 275,436 | 274,984 | 269,360 | 664,612 | 246,950 |
| `drifting_feeds` | 160,020 | 160,246 | 160,397 | 465,726 | 155,155 |
| `drifting_hot_set` | 302,126 | 302,243 | 301,813 | 1,014,299 | 284,843 |
| `flat_curves` | 614,834 | 614,915 | 622,236 | 639,765 | 627,052 |
| `large_values` | 2,237 | 2,474 | 2,390 | 25,616 | 2,100 |
| `mass_spike` | 450,359 | 447,773 | 449,450 | 967,872 | 444,672 |
| `mixed_fleet` | 329,378 | 329,228 | 330,735 | 716,500 | 323,022 |
| `near_fit` | 73,750 | 73,075 | 74,668 | 98,826 | 61,249 |
| `no_idle_memory` | 248,611 | 248,672 | 248,825 | 284,683 | 232,472 |
| `one_sale` | 114,250 | 114,250 | 114,338 | 553,110 | 114,250 |
| `remote_tier` | 287,173 | 287,308 | 289,053 | 722,121 | 308,773 |
| `remote_tier_reference` | 284,809 | 286,589 | 295,339 | 313,546 | 308,773 |
| `rolling_peaks` | 167,484 | 172,648 | 169,167 | 376,613 | 165,640 |
| `scan` | 534,796 | 534,812 | 535,021 | 965,044 | 534,788 |
| `small_values` | 678,524 | 678,524 | 678,640 | 2,645,209 | 678,524 |
| `successive_surges` | 237,068 | 236,607 | 236,255 | 594,004 | 218,453 |
| `three_loops` | 424,188 | 430,070 | 472,249 | 1,147,488 | 435,464 |
| `ticket_release` | 187,628 | 187,870 | 187,473 | 384,476 | 187,469 |
| `uneven_shortage` | 288,884 | 290,075 | 291,255 | 309,993 | 271,867 |
| `write_mostly` | 15,817 | 15,681 | 15,636 | 15,963 | 14,191 |
