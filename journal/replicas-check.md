# A check of replicas

The promises of [replica pages](../docs/leases.md#replica-pages), checked on real processes over loopback and in simulation. The machine was shared, with a load of 60 to 140 on 32 cores.

## Method

A borrower of 32 MiB held 20 to 100 MiB of known values, of 2 to 700 KB, at six lenders in three racks, with pages of 1 MiB. After each fault every value was read and compared, and the ledgers audited.
Most faults ran one to five times. A part of them ran with ASan and TSan, and beside `memtide-history`.

| Promise | Faults | Result (measured) |
| --- | --- | --- |
| No old or foreign value | `faults.campaign`: 2 minutes with 21.7 million operations. 4 minutes with 8.2 million paced ones, with upgrades and reloads of `replicas` among the faults. | No violation |
| One rack's loss costs no replicated item, and `add` is refused | Kill, restart, SIGTERM, pause and partition for 3 and 11 s, recall, drain; also during upgrades, and at `max_remote` | None lost. With a `rack_survival_share` of 0.942, a kill lost 2,368 of 52,428 items. |
| An owner neither evicts nor waits | Bursts of 40 to 50 MB and values of 30 MiB, also with a paused holder and `max_remote = "0B"` | No eviction. A burst took under 45 ms. |
| A buyer does not wait | A reservation of 90% of the idle pages; of 80% with a paused holder | 0.26 s, against 0.28 s with replicas off; **280 of 305 pages**, against all |
| Reloads | `replicas = "off"`, a lower `max_remote`, a lender's mode, size and tenants | No item lost, and exact audits |
| No churn | 10 s idle; 40 s of lenders with their own writes | No byte copied, and up to 0.3% of a core; 6 MiB copied |
| A floor's items stay local | 20 and 25 MiB overwritten at 0.5 to 1.5 GB/s, and then a recall | None lost in six runs |

Two faults at once lose items, as designed: a drain or SIGTERM of the mirror's host, or `replicas = "off"`, in the time before the crash of the first lender is detected.
A replica at an unreachable lender is replaced only when that lease ends.

## Replicas cost items on a slow link (fixed)

Copying resumed 250 ms after each lag, and filled the link between the lags. Simulated: `tests/sim/workloads/carts.toml` at 80 Mbit/s, with 2 ms of round trip and of jitter. Means of seeds 1 to 14, of 11,972 items.

| Variant | p99, ms | Items lost |
| --- | --- | --- |
| Replicas off | 59 | 167 |
| On, before | 136 | 769 |
| No promotion | 136 | 837 |
| No read of a replica | 109 | 446 |
| Yield for 4 s after a wait for space | 124 | 419 |
| Yield for 1 s; 2 s after a lag with first copies in flight | 94; 105 | 289; 206 |
| **The same for 4 s** | 75 | 117 |
| Yield for 4 s after any load | 57 | 96 |
| 4 s after such a lag, and the spreading below | 107 | 96 |

The last mean p99 has one seed with 864 ms; its median is 43 ms. Yielding after any load would also delay replicas on fast links. A lag that only replicas cause still counts for 250 ms, so a restoration keeps its rate.
The cost is that a tenant whose uploads lag every few seconds gets no further replicas.

## Promotions gathered the first copies at one lender (fixed)

One host got all the replicas that it could take, and a drain promoted them. After three drains of the busiest rack, one lender had 77 of 77 remote pages, against 22 with replicas off (measured).
Now a host gets a quarter of the remote pages, and more only if no other can. In four such drains one lender had at most 41 of 77.

At 1,000 simulated servers (`replica_surge.toml`, seeds 1, 4 and 5), that raised the peak of requests at one lender from 15, 19 and 40 to 44, 56 and 67. So large fleets first kept the old rule.

That limit counted only a host's replicas, so each promotion made room for more. It now includes the host's first copies. Simulated, with 12 drains among 64 lenders, and seeds 1, 2, 4 and 5 at 1,000 servers:

| A host's limit in a large fleet | Largest share at one lender | Peak of requests at one lender | Messages per server and second |
| --- | --- | --- | --- |
| None, with the former deferral of requests | 1.00 | 15, 49, 19, 40 | 10.5 |
| None, with [the corrected one](scarce-idle-memory.md#deferred-requests-stalled-the-demo), as in all further rows | 1.00 | 26, 41, 39, 27 | 10.5 |
| A quarter, of replicas | 0.72 | 29, 29, 70, 67 | 11.1 |
| A quarter, of both copies | 0.25 | Not run | |
| **Half, of both copies** | 0.50 | 23, 56, 14, 50 | 11.0 |
| None, but a notice promotes only up to half, and copies the rest | 0.50 | Not run | |

The last would not help after an immediate recall, which leaves nothing to copy. Four seeds cannot tell the chosen row's mean peak of 36 from the former 31.

## A paused holder delays a large sale (open)

Promise 2 keeps a revoked page from other borrowers until its holder acknowledges or its lease ends. Only the quarter of the empty pages that holds no replicas is for sale meanwhile.
