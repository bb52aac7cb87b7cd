# Large tenants for 30 minutes, beside memcached

The question: do memory, descriptors and latency stay flat while tenants of production size trade the same pages again and again? **They do.** The run also found that compression starved a recall.

Measured once at 9a0965f2, with `memtide-bench run bench/workloads/cache/large/depth.toml --systems fleet,static`. Both systems and their load shared 4 CPUs, over loopback. memcached was 1.6.47.

- A storefront of 8 GiB gets 33,000 requests/s on 48 GiB: generated JSON records, incompressible thumbnails, sessions with a TTL, and 25,000 real carts. No corpus at hand has gigabytes of distinct real values.
- A catalog of 12 GiB on a second server lends it up to 10 GiB. Every 5 minutes, the catalog needs 4 GiB for new keys.

The storefront stored 111 GiB, and borrowed 24,352 pages in all. Its database reads and the catalog's were **0.485** of memcached's. Of 67.6 million gets, none failed or had a wrong value, and the audit was exact.
No session was lost, against 95,803 on memcached.

| Cycle: the sale, then the recall | 1 | 2 | 3 | 4 | 5 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| Both pools, allocated in their memfds, MiB | 20,480 | 20,480 | 20,480 | 20,480 | 20,480 | 20,480 |
| Anonymous RSS of both servers at the end, MiB | 76.4 | 76.7 | 76.7 | 77.3 | 78.0 | 78.1 |
| memcached's RSS, MiB | 20,531 | 20,531 | 20,531 | 20,531 | 20,531 | 20,531 |
| Descriptors; memcached has 54 | 98 | 98 | 98 | 99 | 98 | 98 |
| p99 of the sale, ms: memtide / memcached | 14.8 / 10.1 | 4.4 / 3.2 | 6.0 / 4.0 | 2.7 / 1.8 | 2.9 / 1.9 | 2.2 / 1.5 |
| p99 of the recall | 9.6 / 7.3 | 6.5 / 4.8 | 5.6 / 4.3 | 2.7 / 2.0 | 3.0 / 2.0 | 3.2 / 2.3 |
| The storefront's misses, millions: memtide / memcached | 2.75 / 4.19 | 2.49 / 4.16 | 2.27 / 4.16 | 1.93 / 4.15 | 1.40 / 4.17 | 1.17 / 4.16 |

- **Latency** follows the machine's other load in both systems. The ratio of the p99s stays between 1.3 and 1.55. The longest get took 449 ms, in the third sale, in which memcached's took 31. Its cause is not known.
- **Misses keep falling,** since the storefront's items doubled from 3.4 to 7.0 million in the same memory. Its compression ratio ended at 1.9.
- **CPU:** 3,302 s against memcached's 1,025. In a profile, zstd's search for matches was 43% of the borrower's samples.
- Threads and mappings were constant. A dictionary's training adds a thread and about 33 MiB while it lasts.
- The catalog missed 0.03 to 0.05 million times in each later sale, where memcached's never did, and 0.15 million times in each recall, against 0.31 to 0.36.

## The 1.7 MiB of growth

It came in steps of up to 0.5 MiB on both servers. To tell a leak from the allocator, tenants of 128 and 256 MiB with pages of 64 KiB ran 32 cycles in 8.5 minutes, with `mallinfo2` sampled every 4 s.
Their anonymous RSS also crept, from 41 to 52 MiB, over 106,000 borrowed pages. But the allocated bytes stopped rising after 5 minutes, which is the length of the dashboard's history:
16.4 MiB on one server from then on, and 9.3 on the other. What grew was the free memory that glibc keeps.

## Compression starved a recall

The catalog took back 16,682 pages, and the storefront lost 7,389 of them at the end of the notice, with 1.1 million items. In the first two recalls it lost about 90%.
Its maintenance thread was saturated by compression. The planner compressed before it evicted, and a tenant that overflows has plain values without an end, so the release never got its slots.

Tenants of 2 and 3 GiB at the same rates repeat it in 105 s. One run each:

| | Pages returned in time / lost | Items lost with them | Sessions missed | Database reads |
| --- | --- | --- | --- | --- |
| 9a0965f2 | 124 / 2,033 | 319,000 | 3,709 | 1,985,000 |
| With compression off | 1,555 / 206 | 23,000 | | |
| No compression during a release, if the tenant has just evicted | 1,339 / 248 | 18,000 | 510 | 1,971,000 |
| b2c2a669: the same, if it overflows | | | 34 | 1,964,000 |

The long run was not repeated with the fix.
