# The regression matrix of 0.4.0, against 813c450 and the baseline

The first section has the release, and the others the builds before it, oldest first.
Measured on real processes, on a VM with 32 AMD EPYC cores: unless stated, five rows at a time, on 6 CPUs each. Cells are medians of three
alternating runs. No run had a wrong value or a failed audit. [regression-matrix.md](regression-matrix.md) has the method and its limits.

```sh
memtide-bench matrix --build old=OLD/build/bin --build new=build/bin --repeats 3
```

Latencies are in ms, CPU in seconds, and RSS and peer bytes in MiB. `off` is the new build without trading. `static` is memcached 1.6.18, whose RSS is low because it never
touches the memory of the nearly empty lenders.

## The release, at 93008d97

Three alternating runs of each build, with six rows at a time on 5 CPUs each, and the demo alone on 2 more. Ratios are those of the medians, with the geometric mean and the range over the rows.
93008d97 failed no get and no write. The commits between it and the release change moves, configuration, a prefetch of connection state and one condition of demotion; they were not measured here.

| Against | Workloads | Reads | p99 | CPU |
| --- | --- | --- | --- | --- |
| 813c450 | Demo | 1.00 | 0.84 | 1.09 |
|  | 17 rows | 0.87 (0.42 to 1.10) | 0.19 (0.002 to 2.05) | 1.03 (0.57 to 2.00) |
|  | The 10 in which 813c450 fails no get | 1.00 (0.92 to 1.04) | 0.83 (0.28 to 2.05) | 0.92 (0.57 to 1.15) |
|  | The other 7 | 0.71 (0.42 to 1.10) | 0.024 (0.002 to 0.087) | 1.22 (0.83 to 2.00) |
| f18d829 | Demo | 0.83 | 1.22 | 1.71 |
|  | 17 rows | 0.96 (0.63 to 1.17) | 0.73 (0.072 to 4.41) | 1.82 (1.42 to 3.22) |

**During the comparison with f18d829, the host withheld a quarter of the CPU time that the VM asked for.** The builds alternated, but those p99 are mostly the host's, and CPU times and the reads under overload are too high.
The host was quiet during the comparison with 813c450.

### Against 813c450

Cells have the median and the range. RSS, peer bytes and failed gets are medians.

| Row | Build | Reads | p99, ms | CPU, s | Failed gets | RSS, MiB | Peer MiB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `demo` | 813c450 | 30,426 (30,424 to 30,463) | 3.2 (2.7 to 3.4) | 13.5 (13.2 to 14.5) | 0 | 625 | - |
|  | 93008d97 | 30,450 (30,430 to 30,561) | 2.7 (2.4 to 2.8) | 14.7 (14.6 to 15.1) | 0 | 660 | - |
| `roomy` | 813c450 | 102,296 | 2.2 (2.1 to 2.2) | 13.9 (13.8 to 14.1) | 0 | 909 | 568 |
|  | 93008d97 | 102,296 | 4.5 (4.3 to 4.5) | 15.6 (15.4 to 15.9) | 0 | 926 | 707 |
| `full` | 813c450 | 135,559 (134,995 to 139,127) | 3.5 (3.4 to 3.7) | 20.6 (19.7 to 20.7) | 0 | 387 | 1,536 |
|  | 93008d97 | 135,552 (134,540 to 135,792) | 3.2 (2.6 to 10) | 18.6 (18.5 to 18.8) | 0 | 400 | 1,144 |
| `one_connection` | 813c450 | 39,417 (39,000 to 43,078) | 2.0 (1.8 to 2.1) | 8.6 (8.3 to 8.9) | 0 | 383 | 416 |
|  | 93008d97 | 39,086 (38,720 to 39,192) | 1.4 (1.3 to 1.6) | 9.9 (9.9 to 10.0) | 0 | 396 | 370 |
| `pool` | 813c450 | 39,050 (38,991 to 39,527) | 1.4 | 15.8 (15.3 to 15.8) | 0 | 383 | 510 |
|  | 93008d97 | 39,480 (38,927 to 39,565) | 1.2 (1.2 to 1.3) | 14.8 (14.3 to 14.8) | 0 | 394 | 390 |
| `values_200b` | 813c450 | 285,508 (277,999 to 288,648) | 2.6 | 18.4 (18.0 to 18.7) | 0 | 383 | 428 |
|  | 93008d97 | 298,297 (294,439 to 301,186) | 3.3 (2.5 to 3.3) | 19.3 (19.2 to 19.4) | 0 | 395 | 379 |
| `values_200kb` | 813c450 | 2,818 (2,784 to 2,879) | 10 (7.8 to 11) | 16.0 (15.5 to 16.3) | 0 | 387 | 3,053 |
|  | 93008d97 | 2,822 (2,778 to 2,855) | 2.8 (2.7 to 2.9) | 9.1 (8.8 to 9.4) | 0 | 398 | 2,319 |
| `json_2kb` | 813c450 | 66,199 (66,198 to 66,223) | 3.6 (3.3 to 4.3) | 25.2 (24.4 to 27.6) | 0 | 255 | 135 |
|  | 93008d97 | 66,981 (66,937 to 67,113) | 1.8 (1.6 to 2.3) | 23.5 (22.3 to 24.1) | 0 | 276 | 249 |
| `json_100kb` | 813c450 | 2,129 (2,129 to 2,148) | 4.0 (3.2 to 4.1) | 9.1 (8.2 to 9.1) | 0 | 232 | 481 |
|  | 93008d97 | 2,116 (2,030 to 2,116) | 2.1 | 7.9 (7.8 to 8.1) | 0 | 251 | 517 |
| `carts_100` | 813c450 | 232,943 (232,769 to 233,234) | 22 (19 to 46) | 25.4 (25.3 to 25.6) | 0 | 586 | 2,022 |
|  | 93008d97 | 242,697 (240,224 to 244,811) | 33 (29 to 34) | 23.6 (23.2 to 24.5) | 0 | 597 | 1,417 |
| `carts_300` | 813c450 | 312,285 (306,042 to 313,368) | 2,517 (2,382 to 2,584) | 32.5 (32.1 to 33.0) | 183,166 | 598 | 4,652 |
|  | 93008d97 | 258,044 (257,311 to 260,455) | 220 (145 to 237) | 27.0 (26.6 to 27.3) | 0 | 630 | 2,658 |
| `link_jitter` | 813c450 | 438,512 (430,555 to 451,275) | 3,255 (3,188 to 3,322) | 14.2 (13.5 to 14.7) | 279,513 | 788 | 374 |
|  | 93008d97 | 294,008 (292,688 to 294,112) | 87 (85 to 87) | 18.5 (18.1 to 18.7) | 0 | 799 | 1,090 |
| `link_jitter_single` | 813c450 | 439,719 (436,570 to 443,030) | 2,315 | 12.7 (12.5 to 12.8) | 286,816 | 785 | 376 |
|  | 93008d97 | 294,289 (294,052 to 294,772) | 153 (149 to 162) | 13.9 (13.1 to 14.0) | 0 | 797 | 1,084 |
| `link_500mbit` | 813c450 | 333,740 (327,338 to 340,469) | 2,450 (2,450 to 2,517) | 21.0 (19.9 to 21.3) | 77,204 | 790 | 631 |
|  | 93008d97 | 301,862 (301,237 to 302,603) | 5.4 (5.4 to 6.1) | 22.2 (22.2 to 22.6) | 0 | 788 | 663 |
| `link_100mbit` | 813c450 | 133,198 (131,593 to 135,604) | 5,167 (5,033 to 5,302) | 7.7 (7.6 to 8.2) | 119,043 | 342 | 81 |
|  | 93008d97 | 80,832 (77,410 to 81,101) | 76 (67 to 93) | 13.7 (13.6 to 14.3) | 0 | 352 | 142 |
| `pausing_host` | 813c450 | 1,786,709 (1,751,596 to 1,791,097) | 3,456 (3,389 to 3,724) | 11.9 (11.8 to 12.7) | 1,665,905 | 787 | 326 |
|  | 93008d97 | 743,923 (741,475 to 755,956) | 125 (118 to 178) | 23.8 (23.5 to 24.1) | 0 | 808 | 1,734 |
| `neighbor` | 813c450 | 102,500 (101,468 to 102,509) | 91 (89 to 100) | 19.8 (19.8 to 20.1) | 0 | 416 | 2,195 |
|  | 93008d97 | 94,075 (92,853 to 94,623) | 95 (63 to 112) | 17.1 (16.0 to 17.2) | 0 | 434 | 2,837 |
| `overload` | 813c450 | 151,997 (138,307 to 165,751) | 2,517 (2,382 to 2,718) | 37.3 (34.8 to 37.7) | 67,631 | 404 | 5,082 |
|  | 93008d97 | 167,532 (166,968 to 168,609) | 70 (57 to 70) | 33.5 (33.2 to 33.8) | 0 | 447 | 5,253 |

| Worse | By | Reason |
| --- | --- | --- |
| Reads of `overload` | 10% | Probably gets that are shed and so read the database, where 813c450 queues them for 2.5 s and fails 68,000. [Reserves and garbage](#after-the-fixes-at-272836f) also take 8% of the memory. The shares were not measured. At 272836f the row had 153,000 reads. |
| Reads of `values_200b` | 4% | The directories take 6% of the tenant's memory, as at 272836f |
| Reads of `carts_100`, `json_2kb` | 4%, 1% | As at 272836f: probably survivors that are dropped under load, and values that are demoted plain. `carts_100` transfers 30% less. Not broken down. |
| p99 of `roomy` | 4.5 ms against 2.2 | Replicas: they [added 2 ms](#replicas-off-and-on-at-d6ee1f2) at d6ee1f2 |
| p99 of `carts_100`, `values_200b`, `neighbor` | 33, 3.3 and 95 ms against 22, 2.6 and 91 | The ranges overlap |
| CPU of `roomy` | 12% | Mostly replicas: without them it is 8% lower, in the table below |
| CPU of `one_connection`, the demo, `values_200b` | 15%, 9%, 5% | Not found. Turning replicas off changes the first two by only 1% and 3%. |
| CPU and peer bytes of the `link_*` rows and `pausing_host` | Up to 2 and 5 times | They serve the 77,000 to 1.7 million gets that 813c450 fails |
| Peer bytes of `roomy`, `neighbor`, `json_2kb`, `json_100kb` | 24%, 29%, 84%, 7% | Replicas in `roomy`. The others were so with replicas off at d6ee1f2 too, and were not broken down. |
| RSS | Up to 43 MiB, mostly 10 to 20 | Not examined. It is about 10 MiB higher than at 29adb33 without trading too, so that part is not the remote tier's. |

The references of the same runs, as `off` / `static`:

| Row | Reads | p99, ms | CPU, s |
| --- | --- | --- | --- |
| `roomy` | 233,627 / 256,842 | 0.6 / 0.6 | 7.9 / 6.7 |
| `full` | 226,588 / 254,801 | 0.5 / 0.6 | 8.6 / 7.7 |
| `one_connection` | 78,926 / 84,989 | 0.3 / 0.3 | 6.4 / 6.3 |
| `pool` | 78,876 / 84,997 | 0.7 / 0.5 | 10.0 / 8.1 |
| `values_200b` | 582,863 / 627,621 | 0.6 / 0.6 | 9.3 / 11.4 |
| `values_200kb` | 5,142 / 5,821 | 0.8 / 0.4 | 4.4 / 1.6 |
| `json_2kb` | 107,902 / 150,643 | 0.9 / 0.8 | 18.9 / 5.1 |
| `json_100kb` | 3,111 / 4,770 | 1.1 / 0.3 | 7.6 / 1.4 |
| `carts_100` | 335,111 / 366,169 | 1.3 / 0.7 | 13.1 / 10.1 |
| `carts_300` | 298,743 / 322,609 | 3.8 / 0.8 | 15.0 / 9.2 |
| `link_jitter` | 341,184 / 347,566 | 0.9 / 0.9 | 9.9 / 9.3 |
| `link_jitter_single` | 340,912 / 348,143 | 0.5 / 0.5 | 5.7 / 5.0 |
| `link_500mbit` | 341,046 / 349,376 | 0.9 / 0.9 | 10.7 / 9.4 |
| `link_100mbit` | 101,507 / 101,649 | 0.5 / 0.4 | 9.1 / 6.5 |
| `pausing_host` | 954,762 / 986,905 | 14 / 14 | 18.0 / 20.6 |
| `neighbor` | 144,086 / 159,570 | 2.3 / 2.0 | 7.6 / 4.5 |
| `overload` | 315,179 / 304,346 | 1.5 / 0.9 | 24.8 / 19.3 |

With all systems at once, three demos had 30,431 to 30,446 reads in `fleet`, 228,918 to 229,337 in `off`, 263,644 to 264,695 in `static` and 39,320 to 39,636 in `pooled`. The optimum is 30,415.

### Against the baseline, f18d829

The baseline runs every row, under the release's `memtide-bench`. A wrapper script deletes `shutdown_timeout` and `idle_age`, which it does not know, from each configuration. Another one sets `replicas = "off"` for 93008d97.
The host was busy, as noted above.

| Row | Build | Reads | p99, ms | CPU, s | Failed gets |
| --- | --- | --- | --- | --- | --- |
| `demo` | f18d829 | 36,825 (35,958 to 37,124) | 17 (8.2 to 17) | 12.8 (11.7 to 14.3) | 0 |
|  | 93008d97 | 30,438 (30,430 to 30,523) | 20 (11 to 33) | 21.9 (21.6 to 22.1) | 0 |
|  | replicas off | 30,431 (30,415 to 30,437) | 8.8 (7.3 to 11) | 21.3 (18.8 to 21.3) | 0 |
| `roomy` | f18d829 | 102,296 (102,296 to 103,267) | 9.8 (8.2 to 41) | 8.9 (7.9 to 9.2) | 0 |
|  | 93008d97 | 102,296 | 9.6 (7.3 to 12) | 16.6 (15.6 to 16.6) | 0 |
|  | replicas off | 102,296 (102,296 to 122,095) | 14 (11 to 68) | 15.2 (15.0 to 15.6) | 0 |
| `full` | f18d829 | 123,664 (118,914 to 132,684) | 22 (21 to 121) | 10.9 (9.8 to 10.9) | 0 |
|  | 93008d97 | 145,191 (136,146 to 152,086) | 44 (18 to 224) | 16.7 (16.2 to 17.5) | 0 |
| `one_connection` | f18d829 | 39,457 (38,913 to 42,703) | 9.0 (7.5 to 14) | 5.6 (5.5 to 6.0) | 0 |
|  | 93008d97 | 38,383 (38,252 to 38,998) | 6.8 (1.6 to 7.9) | 10.4 (10.3 to 10.5) | 0 |
|  | replicas off | 38,236 (38,193 to 39,194) | 11 (4.0 to 19) | 10.3 (9.3 to 10.6) | 0 |
| `pool` | f18d829 | 41,574 (41,348 to 41,830) | 7.3 (1.8 to 9.3) | 11.7 (11.7 to 11.8) | 0 |
|  | 93008d97 | 39,951 (39,607 to 40,715) | 10 (6.9 to 36) | 16.6 (15.8 to 16.7) | 0 |
| `values_200b` | f18d829 | 271,644 (266,947 to 307,019) | 6.8 (6.8 to 8.2) | 12.0 (11.0 to 12.1) | 0 |
|  | 93008d97 | 299,475 (296,885 to 301,642) | 13 (4.7 to 118) | 19.6 (17.4 to 19.8) | 0 |
|  | replicas off | 297,981 (297,412 to 304,979) | 14 (13 to 340) | 16.6 (15.6 to 17.9) | 0 |
| `values_200kb` | f18d829 | 2,833 (2,800 to 2,846) | 23 (8.5 to 39) | 7.5 (7.2 to 8.8) | 0 |
|  | 93008d97 | 2,879 (2,848 to 3,162) | 14 (7.4 to 45) | 12.8 (12.7 to 13.1) | 0 |
| `json_2kb` | f18d829 | 103,241 (102,604 to 107,192) | 16 (15 to 48) | 8.8 (8.3 to 9.2) | 0 |
|  | 93008d97 | 67,043 (66,979 to 67,138) | 11 (9.0 to 18) | 28.3 (27.3 to 30.0) | 0 |
| `json_100kb` | f18d829 | 3,340 (3,322 to 3,356) | 15 (14 to 24) | 5.8 (5.5 to 6.1) | 0 |
|  | 93008d97 | 2,110 (2,034 to 2,162) | 60 (53 to 64) | 11.6 (10.4 to 12.4) | 0 |
| `carts_100` | f18d829 | 246,879 (238,412 to 263,270) | 104 (23 to 998) | 11.8 (10.8 to 12.6) | 0 |
|  | 93008d97 | 241,074 (233,249 to 247,341) | 100 (48 to 331) | 22.5 (19.9 to 22.8) | 0 |
|  | replicas off | 249,111 (241,470 to 264,233) | 195 (95 to 212) | 21.9 (20.4 to 22.1) | 0 |
| `carts_300` | f18d829 | 252,625 (251,735 to 279,941) | 1,762 (1,594 to 2,181) | 16.7 (14.8 to 16.9) | 0 (0 to 67,728) |
|  | 93008d97 | 276,344 (265,864 to 277,100) | 170 (149 to 390) | 26.1 (24.7 to 26.5) | 0 |
| `link_jitter` | f18d829 | 291,567 (290,674 to 293,535) | 38 (38 to 49) | 10.9 (9.8 to 11.3) | 0 |
|  | 93008d97 | 295,352 (295,264 to 295,742) | 118 (102 to 123) | 19.5 (19.5 to 20.6) | 0 |
|  | replicas off | 294,986 (294,977 to 295,328) | 98 (83 to 116) | 19.8 (19.7 to 20.7) | 0 |
| `link_jitter_single` | f18d829 | 293,025 (290,731 to 297,945) | 432 (102 to 524) | 8.0 (8.0 to 8.4) | 0 |
|  | 93008d97 | 294,307 (294,056 to 294,621) | 187 (174 to 199) | 16.7 (15.2 to 17.0) | 0 |
| `link_500mbit` | f18d829 | 305,443 (299,376 to 308,936) | 81 (54 to 85) | 11.4 (11.2 to 12.1) | 0 |
|  | 93008d97 | 307,811 (307,240 to 312,620) | 29 (23 to 33) | 22.3 (21.8 to 22.4) | 0 |
| `link_100mbit` | f18d829 | 101,625 (101,237 to 102,764) | 153 (123 to 153) | 7.4 (7.0 to 7.6) | 0 |
|  | 93008d97 | 80,416 (80,159 to 80,690) | 87 (72 to 93) | 14.9 (14.7 to 15.0) | 0 |
| `pausing_host` | f18d829 | 846,160 (814,613 to 945,592) | 2,097 (2,097 to 2,131) | 14.8 (14.7 to 15.0) | 136,351 (107,591 to 282,376) |
|  | 93008d97 | 805,283 (764,888 to 819,481) | 203 (178 to 306) | 25.8 (25.2 to 25.8) | 0 |
| `neighbor` | f18d829 | 95,641 (94,811 to 96,755) | 41 (18 to 187) | 10.9 (10.9 to 11.0) | 0 |
|  | 93008d97 | 96,784 (95,194 to 98,842) | 182 (136 to 216) | 18.8 (18.6 to 19.0) | 0 |
| `overload` | f18d829 | 218,372 (171,112 to 233,246) | 2,248 (2,248 to 2,315) | 21.1 (20.4 to 22.6) | 136,480 (64,480 to 159,704) |
|  | 93008d97 | 250,787 (235,204 to 262,463) | 162 (87 to 398) | 31.4 (29.8 to 32.0) | 0 |
|  | replicas off | 249,541 (248,206 to 268,383) | 149 (114 to 224) | 31.3 (30.5 to 31.9) | 0 |

The release takes more CPU than the baseline in every row, and has more reads in `full` (17%), `overload` (15%), `values_200b` (10%) and `carts_300` (9%). Its p99 is 3 to 4 times as high in `link_jitter`, `json_100kb` and `neighbor`.
None of that was broken down. On the quiet host the release had 135,552, 167,532, 298,297 and 258,044 reads in those four rows, so it probably sheds more on a busy one.
The baseline does not compress, which explains the `json_*` rows. The CPU time is no regression of this release: 813c450 takes about as much.

### The suites and the traces

Reads on loopback, in one run on a quiet host and one on the busy host. `static` ran only in the latter. * marks `held-out`. The manual leaves out the two controls, which have no gain to capture.

| Workload | Reads | On the busy host | Against d68d1a3 | Static | Optimum | `fleet` / static | Gain captured |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `large_values` | 2,348 | 2,298 | -1.8% | 27,498 | 2,100 | 0.085 | 99% |
| `cliff` | 191,656 | 227,459 | -1.2% | 1,089,428 | 126,099 | 0.176 | 93% |
| `one_sale` | 114,250 | 114,250 | -0.1% | 554,316 | 114,250 | 0.206 | 100% |
| `small_values` | 678,524 | 678,524 | 0.0% | 2,646,516 | 678,524 | 0.256 | 100% |
| `batch_and_sale`* | 203,804 | 205,555 | +1.3% | 719,464 | 139,961 | 0.283 | 89% |
| `drifting_hot_set` | 315,910 | 310,598 | +4.7% | 1,017,393 | 284,843 | 0.311 | 96% |
| `drifting_feeds`* | 162,664 | 161,834 | +1.4% | 465,911 | 155,155 | 0.349 | 98% |
| `concentrated_idle` | 172,569 | 173,841 | 0.0% | 487,776 | 172,566 | 0.354 | 100% |
| `three_loops`* | 459,394 | 430,734 | -2.7% | 1,146,457 | 435,464 | 0.401 | 97% |
| `successive_surges` | 242,950 | 242,465 | +2.8% | 593,931 | 218,453 | 0.409 | 93% |
| `donor_surge` | 281,137 | 282,915 | +4.4% | 674,675 | 246,950 | 0.417 | 92% |
| `remote_tier` | 304,094 | 306,037 | +5.2% | 727,010 | 308,773 | 0.418 | 101% |
| `rolling_peaks`* | 168,128 | 168,758 | -0.6% | 382,692 | 165,640 | 0.439 | 99% |
| `mixed_fleet` | 330,539 | 330,709 | -0.1% | 715,137 | 323,022 | 0.462 | 98% |
| `mass_spike` | 455,543 | 450,805 | +1.4% | 974,828 | 444,672 | 0.467 | 98% |
| `ticket_release`* | 187,711 | 187,472 | +0.1% | 382,933 | 187,469 | 0.490 | 100% |
| `carts` | 392,342 | 393,816 | +1.2% | 797,973 | 379,625 | 0.492 | 97% |
| `scan` | 535,524 | 534,788 | +0.1% | 965,433 | 534,788 | 0.555 | 100% |
| `correlated_spike` | 256,441 | 257,427 | +0.1% | 414,015 | 254,526 | 0.619 | 99% |
| `near_fit`* | 74,721 | 75,319 | +0.1% | 100,972 | 61,249 | 0.740 | 66% |
| `no_idle_memory` | 226,604 | 223,989 | -8.9% | 285,965 | 232,472 | 0.792 | 111% |
| `uneven_shortage`* | 254,958 | 254,554 | -12.5% | 311,258 | 271,867 | 0.819 | 143% |
| `remote_tier_reference` | 282,406 | 283,442 | -4.4% | 315,763 | 308,773 | 0.894 | - |
| `flat_curves`* | 616,161 | 615,999 | -1.0% | 641,479 | 627,052 | 0.961 | 175% |
| `compulsory_misses`* | 155,825 | 155,789 | 0.0% | 155,860 | 155,994 | 1.000 | - |
| `write_mostly` | 16,073 | 16,155 | +2.8% | 15,905 | 14,191 | 1.011 | -10% |

| Trace | Host | `fleet` | `off` | `static` | `pooled` | Optimum |
| --- | --- | --- | --- | --- | --- | --- |
| `ecommerce` | Quiet | 73,571 | 378,887 | 424,936 | 92,819 | 67,338 |
| | Busy | 81,105 | 383,474 | 420,173 | 91,427 | 67,338 |
| `twitter` | Quiet | 497,669 | 556,587 | 667,255 | 532,741 | 497,669 |
| | Busy | 498,268 | 556,850 | 649,771 | 532,483 | 497,669 |

These are worse than at d68d1a3 in both runs, and their causes were not examined:

- `ecommerce` has 9% more reads than the optimum, which it matched at d68d1a3 (0.165 and 0.164). One donor, `busy-0`, is worse off than in `static`.
- `remote_tier`, `drifting_hot_set`, `donor_surge`, `successive_surges` and `write_mostly` have 3% to 5% more reads. `write_mostly` is now 1% above `static`.

The Twitter ratio fell from 0.771 to 0.746 only because `static` read more: `fleet` is at the optimum at both commits.

In `memtide-sim search --first-seed 3000000 --seeds 200` (simulated), all 197 workloads are within the first bound, which three exceeded before. The misses of the 67 that borrow are 0.93 of LRU's, and were 0.90.
They transfer 2.2 bytes of pages for each byte written, and transferred 2.7.

`memtide-sim market --servers 20` (simulated) gives 0.593 of the static reads for a sale of 10 minutes and 0.359 for an hour, and the central allocator 0.600 and 0.353. The sale of 4 hours was not repeated: an earlier build had 0.31 and 0.30.
In one run of `bench/workloads/cache` on 2 CPUs, `sessions_among_pages` had 154,463 reads against `pooled`'s 159,948 (155,459 and 159,931 at d68d1a3), and the others none.

## All rows, at 29adb33

The VM's host was busy during `roomy`, `one_connection`, `pool`, `pausing_host` and `overload`, as memcached's latencies show.

| Row | System | Reads | p99 | p99.9 | Donor p99 | Failed gets | Failed writes | CPU | RSS | Peer bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `roomy` | 813c450 | 102,296 | 3.51 | 10.6 | 0.71 | 0 | 0 | 14.3 | 911 | 567 |
|  | 29adb33 | 102,296 | 2.02 | 6.1 | 0.66 | 0 | 0 | 12.6 | 914 | 590 |
|  | off | 233,493 | 0.61 | 1.0 | 0.97 | 0 | 0 | 8.0 | 899 | 0 |
|  | static | 258,655 | 1.52 | 3.7 | 0.88 | 0 | 0 | 7.2 | 104 | - |
| `full` | 813c450 | 133,100 | 3.11 | 6.9 | 0.71 | 0 | 0 | 20.3 | 387 | 1,359 |
|  | 29adb33 | 137,880 | 2.65 | 3.8 | 0.55 | 0 | 0 | 16.2 | 392 | 1,503 |
|  | off | 226,170 | 0.55 | 2.7 | 0.79 | 0 | 0 | 8.3 | 370 | 0 |
|  | static | 254,793 | 0.55 | 1.7 | 0.68 | 0 | 0 | 7.5 | 96 | - |
| `one_connection` | 813c450 | 39,215 | 2.59 | 7.1 | 0.66 | 0 | 0 | 9.3 | 384 | 419 |
|  | 29adb33 | 39,749 | 3.51 | 8.1 | 0.66 | 0 | 0 | 8.2 | 389 | 542 |
|  | off | 78,937 | 0.45 | 3.5 | 0.45 | 0 | 0 | 6.3 | 370 | 0 |
|  | static | 84,991 | 2.20 | 10.9 | 0.73 | 0 | 0 | 6.3 | 95 | - |
| `pool` | 813c450 | 38,817 | 1.36 | 2.3 | 0.73 | 0 | 0 | 16.8 | 383 | 481 |
|  | 29adb33 | 39,039 | 1.33 | 2.1 | 0.60 | 0 | 0 | 14.9 | 387 | 489 |
|  | off | 78,662 | 0.71 | 2.3 | 0.47 | 0 | 0 | 10.1 | 370 | 0 |
|  | static | 84,994 | 3.64 | 8.2 | 1.43 | 0 | 0 | 9.0 | 95 | - |
| `values_200b` | 813c450 | 287,010 | 2.46 | 10.6 | 0.71 | 0 | 0 | 18.5 | 383 | 450 |
|  | 29adb33 | 286,381 | 2.05 | 5.0 | 0.60 | 0 | 0 | 15.3 | 388 | 394 |
|  | off | 581,938 | 0.61 | 2.8 | 0.93 | 0 | 0 | 9.5 | 370 | 0 |
|  | static | 627,618 | 0.58 | 1.9 | 0.94 | 0 | 0 | 11.2 | 96 | - |
| `values_200kb` | 813c450 | 2,744 | 10.88 | 31.7 | 1.16 | 0 | 0 | 15.1 | 387 | 2,759 |
|  | 29adb33 | 2,743 | 3.83 | 11.4 | 1.02 | 0 | 0 | 10.7 | 393 | 3,269 |
|  | off | 5,092 | 0.70 | 1.9 | 0.38 | 0 | 0 | 4.1 | 370 | 0 |
|  | static | 5,792 | 0.55 | 0.9 | 0.36 | 0 | 0 | 1.7 | 96 | - |
| `json_2kb` | 813c450 | 66,188 | 3.18 | 6.6 | 1.75 | 0 | 0 | 25.8 | 254 | 137 |
|  | 29adb33 | 66,215 | 2.59 | 5.4 | 1.29 | 0 | 0 | 23.9 | 260 | 144 |
|  | off | 106,250 | 1.13 | 1.7 | 1.98 | 0 | 0 | 21.4 | 246 | 0 |
|  | static | 151,708 | 0.76 | 1.4 | 0.41 | 0 | 0 | 4.8 | 65 | - |
| `json_100kb` | 813c450 | 2,138 | 4.16 | 16.4 | 1.23 | 0 | 0 | 8.9 | 233 | 477 |
|  | 29adb33 | 2,141 | 3.24 | 7.5 | 1.01 | 0 | 0 | 7.7 | 239 | 486 |
|  | off | 3,118 | 2.52 | 6.5 | 0.99 | 0 | 0 | 7.5 | 220 | 0 |
|  | static | 4,772 | 0.33 | 0.5 | 0.24 | 0 | 0 | 1.4 | 64 | - |
| `carts_100` | 813c450 | 233,289 | 19.14 | 28.6 | 0.93 | 0 | 0 | 26.7 | 586 | 2,081 |
|  | 29adb33 | 247,524 | 10.09 | 29.1 | 0.73 | 0 | 0 | 20.8 | 592 | 1,835 |
|  | off | 335,210 | 0.83 | 2.1 | 0.68 | 0 | 0 | 12.2 | 563 | 0 |
|  | static | 366,180 | 0.61 | 1.7 | 0.65 | 0 | 0 | 9.5 | 101 | - |
| `carts_300` | 813c450 | 306,685 | 2516.58 | 2650.8 | 1.10 | 169,335 | 168,505 | 33.5 | 599 | 4,553 |
|  | 29adb33 | 253,208 | 356.52 | 381.7 | 1.13 | 0 | 0 | 25.2 | 624 | 3,608 |
|  | off | 298,870 | 8.78 | 70.3 | 1.06 | 0 | 0 | 14.1 | 571 | 0 |
|  | static | 322,609 | 0.78 | 3.0 | 0.93 | 0 | 0 | 9.1 | 105 | - |
| `link_jitter` | 813c450 | 438,117 | 3187.67 | 3590.3 | 0.78 | 280,414 | 2,850 | 15.0 | 787 | 393 |
|  | 29adb33 | 289,889 | 21.23 | 27.5 | 0.94 | 0 | 0 | 15.4 | 787 | 886 |
|  | off | 340,942 | 0.88 | 1.9 | 0.78 | 0 | 0 | 9.6 | 760 | 0 |
|  | static | 348,124 | 0.89 | 1.6 | 0.63 | 0 | 0 | 9.3 | 221 | - |
| `link_jitter_single` | 813c450 | 436,819 | 2315.26 | 2583.7 | 0.68 | 278,565 | 2,863 | 12.7 | 785 | 375 |
|  | 29adb33 | 289,696 | 22.28 | 30.1 | 1.04 | 0 | 0 | 11.1 | 788 | 877 |
|  | off | 340,701 | 0.47 | 1.3 | 0.45 | 0 | 0 | 5.2 | 759 | 0 |
|  | static | 348,192 | 0.48 | 1.6 | 0.44 | 0 | 0 | 5.1 | 220 | - |
| `link_500mbit` | 813c450 | 311,660 | 2315.26 | 2583.7 | 0.81 | 25,340 | 260 | 19.5 | 789 | 594 |
|  | 29adb33 | 302,794 | 5.57 | 12.2 | 0.83 | 0 | 0 | 20.5 | 786 | 618 |
|  | off | 340,855 | 0.89 | 2.3 | 0.78 | 0 | 0 | 9.9 | 760 | 0 |
|  | static | 348,166 | 0.88 | 1.8 | 0.63 | 0 | 0 | 9.1 | 221 | - |
| `link_100mbit` | 813c450 | 133,776 | 4898.95 | 5167.4 | 0.57 | 119,149 | 0 | 7.8 | 342 | 78 |
|  | 29adb33 | 60,483 | 2315.26 | 2449.5 | 0.70 | 0 | 0 | 8.2 | 350 | 169 |
|  | off | 101,676 | 0.47 | 1.3 | 0.42 | 0 | 0 | 8.9 | 321 | 0 |
|  | static | 98,471 | 0.41 | 0.6 | 0.36 | 0 | 0 | 6.7 | 44 | - |
| `pausing_host` | 813c450 | 1,737,875 | 3321.89 | 4060.1 | 1.33 | 1,606,892 | 16,004 | 14.0 | 788 | 380 |
|  | 29adb33 | 750,384 | 186.65 | 228.6 | 2.72 | 0 | 0 | 23.8 | 803 | 1,715 |
|  | off | 955,639 | 17.04 | 32.8 | 2.08 | 0 | 0 | 18.7 | 762 | 0 |
|  | static | 985,144 | 14.02 | 23.3 | 2.05 | 0 | 0 | 24.0 | 225 | - |
| `neighbor` | 813c450 | 99,413 | 232.78 | 323.0 | 1.13 | 0 | 0 | 19.2 | 417 | 1,757 |
|  | 29adb33 | 91,541 | 6.23 | 9.0 | 0.76 | 0 | 0 | 16.4 | 419 | 3,609 |
|  | off | 144,198 | 2.05 | 3.6 | 0.78 | 0 | 0 | 7.1 | 390 | 0 |
|  | static | 160,708 | 1.88 | 2.9 | 0.55 | 0 | 0 | 4.3 | 118 | - |
| `overload` | 813c450 | 151,675 | 2382.36 | 2852.1 | 2.46 | 52,365 | 1,059 | 39.1 | 399 | 4,642 |
|  | 29adb33 | 147,762 | 186.65 | 249.6 | 1.88 | 0 | 0 | 32.4 | 416 | 5,194 |
|  | off | 314,666 | 2.20 | 7.5 | 1.10 | 0 | 0 | 25.2 | 375 | 0 |
|  | static | 307,916 | 2.13 | 5.6 | 2.79 | 0 | 0 | 21.1 | 106 | - |

## Five rows, after connections began to shed gets

The host was busy during all of these.

| Row | System | Reads | p99 | p99.9 | Donor p99 | Failed gets | Failed writes | CPU | RSS | Peer bytes |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `carts_100` | 813c450 | 234,240 | 499.12 | 545.3 | 2.20 | 0 | 0 | 26.2 | 588 | 2,033 |
|  | 22132dc | 234,872 | 23.33 | 44.6 | 1.65 | 0 | 0 | 21.7 | 593 | 2,277 |
| `carts_300` | 813c450 | 323,464 | 2650.80 | 2919.2 | 1.98 | 207,394 | 207,166 | 31.7 | 599 | 3,843 |
|  | 22132dc | 265,306 | 253.76 | 297.8 | 1.88 | 0 | 0 | 26.1 | 617 | 2,714 |
| `link_100mbit` | 813c450 | 134,855 | 5167.38 | 5704.3 | 1.69 | 121,066 | 0 | 8.2 | 342 | 79 |
|  | 22132dc | 75,208 | 128.97 | 178.3 | 0.94 | 0 | 0 | 11.1 | 343 | 146 |
| `pausing_host` | 813c450 | 1,751,760 | 3791.65 | 4898.9 | 1.62 | 1,619,360 | 16,240 | 14.4 | 787 | 330 |
|  | 22132dc | 751,786 | 153.09 | 199.2 | 2.92 | 0 | 0 | 24.5 | 803 | 1,644 |
| `overload` | 813c450 | 202,158 | 2650.80 | 2919.2 | 3.44 | 130,571 | 2,699 | 38.0 | 397 | 4,208 |
|  | 22132dc | 174,798 | 373.29 | 440.4 | 7.41 | 0 | 0 | 33.6 | 441 | 4,606 |

## What got worse

These are the figures in which every run was worse than every run of 813c450, by more than the margin for noise, in either table.

| Row | Figure | New | 813c450 | Reason |
| --- | --- | --- | --- | --- |
| `carts_100` | Reads, at 29adb33 | 242,581 to 249,458 | 233,120 to 233,294 | Probably writes that evict where they used to wait: two runs on a loaded machine evicted 3% and 6% of the stored carts, and one on a quiet machine none. The rise was 3% at d68d1a3 and 0.3% at 22132dc. |
| `overload` | RSS, at 22132dc | 406 to 442 | 396 to 399 | Not examined. A connection now reads up to 1 MiB for a remote round trip. |
| `link_jitter`, `link_jitter_single` | Peer bytes | 863 to 894 | 340 to 408 | The pacer now uses a link that has jitter, and 280,000 more gets are served |
| `pausing_host` | Peer bytes; CPU | 1,643 to 1,721; 23.6 to 24.8 | 128 to 414; 11.5 to 14.8 | The same: 813c450 failed 1.6 million gets |
| `link_100mbit` | Peer bytes; CPU at 22132dc | 127 to 171; 10.3 to 12.5 | 59 to 87; 7.5 to 8.4 | 120,000 more gets are served, and remote hits fill the link |
| `neighbor` | Peer bytes | 3,591 to 3,675 | 1,646 to 2,148 | Probably uploads that now keep up with the fills: 8% fewer reads, at a p99 of 6 ms instead of 233. Not broken down. |

The reads of `full` rose by 2% at d68d1a3 and 4% at 29adb33, within the range of the runs.

## What still misses its target

The waits are from `memtide_tenant_request_state_seconds_total`, in single runs at ff9b65f or e5a3ce7.

| Row | Result | Where the time goes |
| --- | --- | --- |
| `carts_100`, `carts_300` | No failed get, but a p99 of 10 and 357 ms at 29adb33. The target, twice that of `off` plus 1 ms, is 2.7 and 19 ms. | 83% and 74% of the connections' busy time is `remote_read`, and 0% and 4% is `free_slot`. On loopback the p99 was 2.2 and 16 ms. |
| `pausing_host` | No failed get, but a p99 of 153 to 187 ms, against 17 without trading | Not measured |
| `link_100mbit` | A p99 of 129 ms with shedding | Remote hits fill the link, and the backlog is in the clients' sockets. At d68d1a3, 15,594 gets failed. |
| `overload` | A p99 of 187 to 373 ms | `remote_read` and `remote_window`. At d68d1a3, 29,949 gets failed. |

The script that first reproduced the collapse limits p99 to three times the sum of that without trading and that of a bare round trip. At 29adb33 no get
failed in any of its settings. These are its second wave, in one run each and three of the last:

| Setting | p99, ms | Limit |
| --- | --- | --- |
| 2 ms of round trip, 2 ms of jitter, 1,200 Mbit/s | 16.1 | 29.4 |
| The same with one connection | 17.0 | 27.9 |
| 500 Mbit/s, no jitter, 2 ms | 21.2: a miss | 11.5 |
| 500 Mbit/s, no jitter, 0.2 ms | 6.9: a miss | 5.7 |
| Three times the rate, on a pausing host | 141, 157, 161: a miss | 100 |

## The tuning and held-out workloads

Database reads on loopback, in one run each, six workloads at a time on 5 CPUs each. The first two columns alternated. The others ran later, while the VM's
host was busy. No get failed. Single runs of `large_values`, `batch_and_sale` and `three_loops` differ by 4% to 11% from 813c450, and were not repeated.

| Workload | 813c450 | 963337b | d68d1a3 | Static | Optimum |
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

## The search for losses

Three of 197 fresh seeds exceed the first bound, and all three borrow. The worst, 3000080, is a regression (simulated): its misses are 1.157 of LRU's, against 1.007 at 813c450.
It stores sessions of up to 6 MB after a miss, in 17 MiB with 211 MiB borrowed. The likely cause is the third wait rule: such a fill exceeds the free local slots, and evicts
instead of waiting for an upload. That was not confirmed, and the other two seeds were not compared. Write-behind would make those slots free without the network.

## The new remote tier, at ee4da1c

Medians of three alternating runs on a machine that ran nothing else, with 5 CPUs for each row and six rows at a time. Cells are 813c450 / ee4da1c. No value was wrong.

| Row | Reads | p99, ms | Failed gets | CPU, s | RSS, MiB | Peer MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `roomy` | 102,296 / 102,296 | 2.9 / 3.6 | 0 / 0 | 13.9 / 14.5 | 910 / 913 | 567 / 604 |
| `full` | 133,889 / 140,323 | 5.3 / 48 | 0 / 0 | 20.4 / 19.1 | 387 / 391 | 1,378 / 1,138 |
| `one_connection` | 39,548 / 52,134 | 2.0 / 1.4 | 0 / 0 | 8.5 / 8.8 | 384 / 387 | 399 / 303 |
| `pool` | 38,998 / 39,558 | 1.4 / 1.1 | 0 / 0 | 15.8 / 13.6 | 382 / 387 | 440 / 370 |
| `values_200b` | 280,916 / 351,182 | 2.5 / 4.1 | 0 / 0 | 17.7 / 17.5 | 383 / 387 | 428 / 325 |
| `values_200kb` | 2,762 / 2,860 | 11 / 2.5 | 0 / 0 | 15.0 / 9.3 | 386 / 393 | 2,941 / 2,467 |
| `json_2kb` | 66,193 / 80,224 | 2.9 / 1.8 | 0 / 0 | 23.3 / 23.8 | 254 / 270 | 137 / 324 |
| `json_100kb` | 2,151 / 2,479 | 3.7 / 1.9 | 0 / 0 | 8.6 / 8.2 | 233 / 245 | 488 / 585 |
| `carts_100` | 233,342 / 242,606 | 40 / 28 | 0 / 0 | 25.7 / 23.6 | 587 / 588 | 2,017 / 1,284 |
| `carts_300` | 312,243 / 251,041 | 2584 / 170 | 183,884 / 0 | 31.6 / 28.0 | 599 / 620 | 4,609 / 3,122 |
| `link_jitter` | 443,253 / 292,427 | 3255 / 56 | 291,733 / 0 | 13.7 / 17.3 | 788 / 789 | 362 / 881 |
| `link_jitter_single` | 442,585 / 292,208 | 2315 / 131 | 288,722 / 0 | 12.5 / 12.5 | 784 / 789 | 369 / 899 |
| `link_500mbit` | 327,761 / 300,117 | 2449 / 4.3 | 62,927 / 0 | 19.7 / 20.5 | 789 / 779 | 636 / 585 |
| `link_100mbit` | 131,149 / 79,343 | 4765 / 62 | 117,319 / 0 | 7.8 / 13.8 | 342 / 342 | 83 / 141 |
| `pausing_host` | 1,747,144 / 745,755 | 3322 / 178 | 1,616,705 / 0 | 12.5 / 24.8 | 788 / 803 | 366 / 1,696 |
| `neighbor` | 101,021 / 93,060 | 110 / 56 | 0 / 0 | 20.5 / 17.9 | 416 / 425 | 1,958 / 2,367 |
| `overload` | 170,495 / 186,480 | 2584 / 114 | 89,925 / 0 | 36.8 / 32.0 | 397 / 441 | 4,777 / 3,594 |

| Worse | By | Reason |
| --- | --- | --- |
| Reads of `json_2kb` and `json_100kb` | 21% and 15% | Not measured. Probably values that are demoted or evicted before the background job has compressed them. |
| Reads of `values_200b` and `one_connection` | 25% and 32%, the latter not in every run | In the worse runs, the prefill ends before the first leases arrive: `one_connection` has 53,000 reads when it starts with 64 to 71 MiB, and 39,700 with 256. Why they are late is not known. In `values_200b`, attempts to compress also keep the writers' reserve empty, and the write pressure reaches 0.95. |
| Reads of `full`, `carts_100` and `overload` | 5%, 4% and 9%, within the runs' ranges | Probably survivors that are dropped for fewer transfers: peer bytes fell by 17% to 36%. |
| p99 of `full` | 48 ms against 5 | Not found. The host delayed this group's CPUs, but 813c450 ran in turn with it. |
| RSS of `overload`; CPU and peer bytes of the slow links | As in the tables above | As there |

Against the earlier tables, which ran on another machine with 6 CPUs, p99 is also higher for `link_jitter` (56 ms, was 21), `link_jitter_single` (131, was 22) and `neighbor` (56, was 6).

Tried in 64115b2, and reverted: an evicting tenant restores its reserve before it compresses. On a loaded machine, the median reads of `values_200b` fell from 329,000 to 318,000
(7 runs each), and those of `json_2kb` rose from 97,000 to 104,000 (3 runs each). Both ranges overlap, so it needs a quiet machine to decide.

## The causes of those regressions

Each was found in a trace of the planner's snapshots and jobs, four times a second.

| Row | Cause | Fix |
| --- | --- | --- |
| `one_connection`, `values_200b` | The prefill takes half a second, and the first offers arrived after 0.6 to 1.4 s. The first gossip carried the supply from before the first report, which is empty. Each lender's own prefill of 1.6 MiB then counted as a surge, and withdrew its offer for a second. 813c450 lost the same race in 4 of 6 short runs. | The first report renews the supply. A half-empty tenant's lead is at most 8 times its recent growth. |
| `json_2kb`, `json_100kb` | The prefill was evicted, or demoted plain. Also, a segment was compacted as soon as a quarter of it was compressed, which put its plain rest behind all other work. | [Loaders wait for compression](compression.md#loaders-wait-for-compression), and a started segment is finished first |
| `full`, `overload` | The same late offers. The reserve was 2 slots, or 6 ms of fills, and grew only after writers had waited. Those waits also dropped survivors. | An evicting borrower's reserve lasts 20 ms |

The market's and the compression's fixes were measured only together: `one_connection` 39,300, `values_200b` 299,000, `json_2kb` 67,000 to 68,700. The first two rows have incompressible values.

Wrong guess: the bound on the lead can apply to every tenant. `SaleTakesMemoryFromAScan` then ends a second later, also with a factor of 16, or with the tenant's live bytes as a further bound.

## After the fixes, at 272836f

The same method, with replicas on. Cells are 813c450 / 272836f. No value was wrong.

| Row | Reads | p99, ms | Failed gets | CPU, s | RSS, MiB | Peer MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `carts_100` | 233,993 / 242,696 | 41 / 23 | 0 / 0 | 25.6 / 24.8 | 586 / 591 | 2,074 / 1,339 |
| `carts_300` | 310,990 / 245,541 | 2651 / 331 | 181,451 / 0 | 32.7 / 28.6 | 598 / 620 | 4,428 / 3,345 |
| `full` | 135,973 / 136,823 | 4.3 / 7.8 | 0 / 0 | 21.3 / 19.0 | 386 / 396 | 1,531 / 1,153 |
| `json_100kb` | 2,144 / 2,085 | 3.8 / 2.3 | 0 / 0 | 9.1 / 8.4 | 232 / 248 | 481 / 518 |
| `json_2kb` | 66,207 / 67,142 | 3.4 / 1.8 | 0 / 0 | 26.2 / 23.5 | 254 / 270 | 135 / 233 |
| `link_100mbit` | 136,513 / 81,110 | 5167 / 52 | 122,845 / 0 | 7.8 / 14.3 | 337 / 344 | 65 / 127 |
| `link_500mbit` | 335,607 / 298,752 | 2584 / 6.5 | 79,792 / 0 | 22.1 / 22.4 | 789 / 783 | 603 / 630 |
| `link_jitter` | 437,647 / 292,644 | 3322 / 72 | 282,941 / 0 | 16.0 / 18.4 | 787 / 794 | 373 / 1,049 |
| `link_jitter_single` | 443,348 / 292,112 | 2315 / 153 | 291,226 / 0 | 14.1 / 13.5 | 785 / 792 | 368 / 1,045 |
| `neighbor` | 104,197 / 92,372 | 149 / 98 | 0 / 0 | 20.3 / 16.7 | 416 / 432 | 1,947 / 2,543 |
| `one_connection` | 41,684 / 39,136 | 3.2 / 1.5 | 0 / 0 | 9.2 / 9.9 | 383 / 392 | 358 / 370 |
| `overload` | 171,468 / 153,024 | 2450 / 66 | 107,337 / 0 | 37.3 / 32.1 | 404 / 446 | 4,358 / 4,995 |
| `pausing_host` | 1,789,314 / 742,686 | 3657 / 182 | 1,666,641 / 0 | 12.8 / 24.7 | 787 / 806 | 319 / 1,749 |
| `pool` | 38,972 / 39,175 | 1.3 / 1.2 | 0 / 0 | 16.4 / 14.6 | 383 / 390 | 488 / 385 |
| `roomy` | 102,296 / 102,296 | 5.7 / 4.7 | 0 / 0 | 14.4 / 15.5 | 911 / 924 | 566 / 879 |
| `values_200b` | 285,677 / 299,045 | 2.8 / 2.7 | 0 / 0 | 18.1 / 19.4 | 382 / 392 | 455 / 389 |
| `values_200kb` | 2,792 / 2,886 | 8.8 / 2.8 | 0 / 0 | 15.8 / 10.0 | 386 / 394 | 3,065 / 2,588 |

| Still worse | By | Reason |
| --- | --- | --- |
| Reads of `values_200b` | 5% | The directories take 6% of the tenant's memory |
| Reads of `carts_100`, `values_200kb`, `json_2kb` | 4%, 3%, 1% | Not broken down. One run of `carts_100` equals 813c450. `json_2kb` demotes some values plain, and the others drop survivors under load. |
| Reads of `overload` on a faster machine, where 813c450 fails no get | 13%, in two runs | Reserves take 3% of the memory and garbage 5%. The p99 is 2 to 3 ms, against 390 to 580. |
| p99 of `full` | 7.8 ms against 4.3 | Not found. The next table has 3.3 to 9.6. |
| RSS | 3 to 42 MiB | Not examined |

`carts_300` has its p99 when the tenant first overflows: writers wait for compaction until their allowance of 200 ms is used up.

## Replicas off and on, at d6ee1f2

Two alternating runs each, as off / on. No get failed. A third run of each is left out, since the host withheld 40% of the CPU time; with replicas off, it failed 31,430 gets in `overload`.

| Row | Reads | p99, ms | Peer MiB |
| --- | --- | --- | --- |
| `carts_100` | 235,019, 236,739 / 236,317, 232,700 | 19, 24 / 41, 11 | 1,543, 1,325 / 1,319, 1,440 |
| `carts_300` | 240,761, 249,584 / 251,452, 242,700 | 281, 254 / 315, 273 | 3,914, 3,231 / 3,111, 3,641 |
| `full` | 135,081, 134,239 / 134,508, 135,624 | 9.6, 3.8 / 3.3, 6.2 | 1,153, 1,151 / 1,171, 1,161 |
| `json_100kb` | 2,104, 2,094 / 2,091, 2,068 | 1.9, 2.2 / 1.9, 2.2 | 523, 499 / 515, 497 |
| `json_2kb` | 67,268, 67,018 / 67,103, 66,988 | 1.9, 1.9 / 2.0, 1.7 | 200, 209 / 258, 237 |
| `link_100mbit` | 82,590, 78,192 / 81,137, 81,488 | 76, 95 / 123, 26 | 126, 150 / 136, 128 |
| `link_500mbit` | 299,433, 296,277 / 300,235, 299,649 | 6.6, 6.1 / 7.3, 6.6 | 576, 631 / 614, 637 |
| `link_jitter` | 294,704, 295,154 / 293,685, 294,740 | 79, 79 / 83, 85 | 914, 941 / 988, 1,039 |
| `link_jitter_single` | 296,392, 297,036 / 294,386, 296,878 | 153, 170 / 208, 145 | 891, 930 / 1,068, 1,051 |
| `neighbor` | 95,687, 94,123 / 94,744, 93,928 | 129, 89 / 106, 89 | 2,670, 2,713 / 2,773, 2,514 |
| `one_connection` | 39,154, 39,042 / 38,451, 39,367 | 1.6, 1.1 / 1.4, 1.9 | 387, 370 / 346, 375 |
| `overload` | 177,432, 155,769 / 154,790, 157,429 | 104, 21 / 50, 64 | 5,245, 5,013 / 4,994, 4,572 |
| `pausing_host` | 736,986, 744,995 / 747,193, 766,664 | 153, 149 / 178, 199 | 1,795, 1,711 / 1,616, 1,601 |
| `pool` | 39,429, 39,608 / 39,535, 39,457 | 1.2, 1.1 / 1.4, 1.3 | 378, 392 / 398, 391 |
| `roomy` | 102,296, 102,296 / 102,296, 102,296 | 3.6, 3.7 / 5.6, 5.3 | 604, 617 / 920, 947 |
| `values_200b` | 301,033, 297,764 / 298,133, 298,717 | 2.7, 3.2 / 3.7, 3.2 | 392, 380 / 366, 388 |
| `values_200kb` | 2,806, 2,800 / 2,886, 2,909 | 2.5, 2.7 / 3.0, 3.6 | 2,333, 2,561 / 2,442, 2,430 |

Replicas add transfers where memory is idle, as in `roomy`, whose p99 rises by 2 ms. The reads of `values_200kb` rise by 3%, and no others beyond the runs' ranges.
