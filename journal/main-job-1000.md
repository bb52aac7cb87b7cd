# The large job, on 500 of the planned 1,000 machines

The questions, which need many machines:

- Do a server's control traffic and control CPU stay within 1.5 times those on [400 machines](main-job-400.md)?
- Where does the load stop on the way to 40 million gets/s, when three quarters of the machines have one core?
- What do the partition of a rack, an upgrade of all servers, and a donor's recall from hundreds of borrowers cost?

**No more than 500 machines were available, so nothing here is measured on 1,000.** The workload was halved with them. It ran once, on real processes at fc85e0bd, and took 166 core-hours after two rehearsals on 8 machines.

## The workload

`memtide-bench main-job 500 --large` has 5,000 tenants in 25 racks, with Twitter's median sizes: keys of 36 B and values of 224 B. A tenant has 16 MiB in pages of 128 KiB, and so about as many items and pages as in the main job.

- 833 storefronts on 125 machines of 4 cores get 7,500 requests/s each, on 64 MiB, with a Zipf exponent of 0.9. The idle memory runs out after about 70 s.
- The 375 other machines have one core, except for the donor's 8 and the 4 of the one that ran the operator's commands. The donor is empty until it loads 194 MiB in `donor_surge`.
- Each machine has a quiet tenant with 5 gets/s, and one that reads each new item once after about 20 s.
- In `rack_loss`, nftables cuts off 20 machines, of which 5 surge. They keep running, so their gets count.
- In `upgrade`, one rack runs `memtide upgrade` every 1.1 s. The `load` phases multiply the storefronts' rate.

## The targets

| Target | Result |
| --- | --- |
| 1,000 machines and 10,000 tenants | **Missed:** 500 and 5,000 |
| Control traffic within 1.5 times that on 400 machines, at 50790213 | Met. Leases: 3.5 kB/s for each server against 3.9, and 9.7 against 9.0 on surging ones. Gossip: 6.9 against 20, but that run had broken links. |
| CPU likewise | Met. The control thread: 0.038 cores against 0.041, and 0.073 against 0.074 on surging ones. The whole server: 0.30 against 0.42, with other values. |
| No failed get | Met through the partition, the upgrade, the recall and 20 million gets/s. **Missed** above: 0.24% failed at 39 million, on 7 machines, and 21% at 63 million. |
| The upgrade adds under 1% to the reads | Met: 0.5% of those up to `load_3x`, and 0.2% of all. In its own 30 s it added 3.8%. |
| No wrong value, double lease or broken floor | None in 2.7 billion gets and 6,500 ledgers, from 13 instants |
| Exact ownership within 30 s of the healing | Met. `memtide audit` ran from 7 to 14 s after it, and was exact for all 500 servers. No mismatch lasted from one instant to the next. |

The quiet tenants missed none of 0.5 million gets, and the read-once tenants none of 29 million. The donor's server lent 247 MiB to 272 tenants on 73 servers, and the donor got its pages back without an eviction.
Its borrowers returned all but 10 pages in time.

Up to `load_3x`, the reads were **0.62** of those without trading, and the limit is 0.44. Over all phases they were 0.88, with a limit of 0.31.
Both references are extrapolated from 12 servers on loopback, where no get failed. The limit also takes protected pages.

| Database reads, millions | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Measured | 43.7 | 17.1 | 15.0 | 11.6 | 24.0 | 11.5 | 11.2 | 15.4 | 24.9 | 58.0 | 206 | 13.1 |
| Trading off, extrapolated | 56.8 | 29.2 | 28.0 | 20.6 | 41.1 | 20.2 | 20.1 | 26.7 | 39.9 | 78.8 | 130 | 19.4 |
| The limit, extrapolated | 43.7 | 16.5 | 13.9 | 8.9 | 14.9 | 6.2 | 5.6 | 6.5 | 8.4 | 13.1 | 14.3 | 4.1 |

## What stands in the way

**The load stops at about 40 million gets/s, at the clients' limit of unanswered requests.** The servers answered 37 million a second in `load_6x`, and 43 million in `load_10x`.

- It is not the mean CPU: the surging machines were 27% to 29% idle. The 7 that failed first were 9% to 18% idle, and their hosts stole 7% to 54%.
- Each connection was always busy, three quarters of the time in remote reads of 6 ms. It had a mean of 469 requests at the server, of the client's limit of 512, and each stayed for 32 ms.
  So the queue of seconds was in the client, and the server shed only 0.9% of the gets that it saw. Here memtide falls below a local cache.
- The lenders were the slow end. Their tunnels took 0.46 of their one core, and their page server ran for 0.06 cores and waited for 0.33.
- 8 machines carried the same load for each machine without a failure.

Four servers on one machine repeat it, with `load_3x` for 25 s, `load_10x` for 12 s, and a link of 12 ms with 4 ms of jitter. Of about 6 million gets, 1.02 and 0.94 million failed at fc85e0bd, and none with trading off.
With 93008d97, which sheds until the client's queue is empty and came after this run, 0.41 and 0.73 million still failed.
Below `read_timeout`, only a saturated worker counts as overloaded, and these waited for lenders. `AClientAtItsLimitIsShedWhileTheWorkerWaitsForLenders` is the expected failure.

**Slow lenders' memory goes unused.** From `load_2x` on, the borrowed memory fell from 15.8 to 14.0 GiB, while the storefronts evicted and at most 0.1 GiB was offered as idle.
132 lenders each got back 60 or more of their 370 pages. The three that were inspected had recalled none, and received no lease request for 30 s.
The miss ratio was 11.0% in `recovery`, against 9.7% in `after`. In `load_2x`, the surging servers returned 10,778 pages and borrowed 4,184.
From then to the end, 153 storefronts lost 4,057 pages, often whole leases, and no lease of theirs grew. Three rules combine:

1. One idle page in any offer lets a borrower leave a slow lender and report it (`has_other_idle_pages`). A large fleet almost always has such an offer.
2. The pages there then count as recalled, so `return_pending_recall_pages` returns at once as many as the tenant has free, without a replacement.
   An evicting cache has free pages briefly when its uploads lag behind a burst: up to 11 of 313 in `memtide-sim`. An eviction blocks further partial returns, but each newly slow lender ends that block.
3. The reports suspend the lender's grants, and each further one extends the suspension. It then advertises no idle pages, and `may_lend` stays 1, so no metric shows the unused pages.

`EvictingBorrowersKeepThePagesThatTheyCannotReplace` is the expected failure: with one idle page elsewhere, 17 of a lender's 48 pages are unused after 25 s, and without it none.
The run kept no trades, so the share of step 2 in the 11% is not measured. With production caches in `memtide-sim` and step 1 forced, it returned only 4 of 384 pages for one slow lender.
Step 3 also strands the pages that were replaced before the idle memory ran out: 40 of 320 in a simulation with four pausing lenders.
A fix would require enough idle pages for the whole lease in step 1, and exclude slow lenders from step 2. Neither has been tried.

**Unexplained:** one lending server evicted 176 items in `load_10x`, although all of its tenants fit their sizes. No get asked for them afterwards. Its metrics were summed over the tenants, so it is not known whether a rightful sale took them.

## The upgrade

All 500 upgrades succeeded. The median pause was 187 ms on 4 cores, but 667 ms on one, and the longest 1.8 s. Borrowers wait for 200 ms, so 1.2 million gets missed as `unavailable`, against 0.2 million at the adjacent phases' rate.
On an idle core, a server with ten empty tenants pauses for 35 ms, and with full ones for 110 to 150 ms. In a profile, most of that increase is the tenants' shadow queues, which are saved once and restored twice.

`upgrade --fleet` takes the servers in turn, which does not fit a short sale. It ran for 15 s during `recovery`, and upgraded 48 servers at 0.29 s each. The commands of the `upgrade` phase took 423 s in sum.
So 1,000 servers would take 5 to 14 minutes (extrapolated), against 30 s by racks. That time is tolerable. The larger problem is that it starts only if every server answers, stops at the first refusal,
and begins again with the first server when it is repeated. On 400 machines, six had broken links.
`test_a_repeated_fleet_upgrade_resumes_at_the_failed_server` is the expected failure.

## Wrong guesses

- That the lenders' single cores would stop the load at two or three times the sale. Their CPU time barely rose from `load_3x` on.
- That a mismatch in two successive snapshots is a lasting one. Six pages were caught first during their grant and then during their return, so `compare_ledgers.py` now compares the side too.

## The report

The ledgers' check replaced the final audit. In `recovery`, the 48 servers that were upgraded again lost their counters, and the failed gets are the backlog of `load_10x`.

| Tenants of running servers | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Seconds | 40 | 20 | 20 | 15 | 30 | 15 | 15 | 10 | 10 | 10 | 10 | 15 | 210 |
| Gets | 314M | 158M | 158M | 119M | 237M | 119M | 119M | 141M | 203M | 388M | 635M | 119M | 2.71G |
| Database reads | 43.7M | 17.1M | 15M | 11.6M | 24M | 11.5M | 11.2M | 15.4M | 24.9M | 58M | 206M | 13.1M | 452M |
| Of these, on surging machines | 43.7M | 17.1M | 15M | 11.6M | 24M | 11.5M | 11.2M | 15.4M | 24.9M | 58M | 206M | 13.1M | 452M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 913k | 134M | 16k | 135M |
| Database reads in the partitioned rack | 1.78M | 1.09M | 875k | 618k | 1.27M | 605k | 587k | 803k | 1.24M | 2.62M | 8.2M | 601k | 20.3M |
| Of these, failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 4.73M | 885 | 4.73M |

| Database reads by kind of tenant | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery | All |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| busy | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| cold | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| donor | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| quiet | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| read_once | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |
| storefront | 43.7M | 17.1M | 15M | 11.6M | 24M | 11.5M | 11.2M | 15.4M | 24.9M | 58M | 206M | 13.1M | 452M |

| Latency, ms | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Gets of surging machines: p50 / p99 | 0.40 / 21.2 | 2.33 / 32.2 | 3.18 / 41.4 | 3.05 / 43.5 | 3.90 / 199 | 2.98 / 41.4 | 2.92 / 39.3 | 10.6 / 60.3 | 19.7 / 97.5 | 121 / 1762 | 1929 / 2097 | 2.92 / 1896 |
| p99 of half / 90% / the last of them | 7.93 / 22.8 / 127 | 14.0 / 38.3 / 157 | 28.0 / 50.9 / 195 | 23.3 / 50.9 / 187 | 191 / 245 / 1359 | 26.5 / 45.6 / 149 | 24.4 / 39.3 / 153 | 47.7 / 70.3 / 306 | 74.4 / 116 / 191 | 596 / 1560 / 2181 | 2064 / 2097 / 2181 | 1896 / 1929 / 1996 |
| Their remote reads: mean | 3.00 | 3.12 | 3.94 | 3.52 | 14.1 | 2.90 | 2.85 | 5.22 | 6.27 | 6.71 | 6.13 | 4.50 |
| Their bare round trip: p50 / p99 | 2.46 / 15.3 | 2.39 / 17.0 | 2.59 / 21.2 | 2.52 / 21.2 | 2.52 / 26.0 | 2.46 / 21.2 | 2.39 / 20.2 | 2.92 / 26.5 | 3.24 / 29.6 | 3.57 / 31.7 | 3.57 / 30.1 | 2.39 / 22.3 |
| Gets of other machines: p50 / p99 | 0.23 / 3.44 | 0.29 / 5.96 | 0.34 / 15.1 | 0.33 / 11.1 | 0.36 / 382 | 0.34 / 14.0 | 0.34 / 11.1 | 0.57 / 27.0 | 0.66 / 30.1 | 0.68 / 30.7 | 0.65 / 29.6 | 0.32 / 18.1 |

| Busy connections of the fastest 90% of surging machines | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Mean count on a machine | 6.20 | 12.8 | 15.7 | 15.4 | 17.1 | 15.4 | 15.1 | 24.9 | 26.2 | 25.4 | 25.8 | 12.1 |
| % client_socket | 0 | 0 | 0 | 0 | 0.01 | 0 | 0 | 0 | 0 | 0 | 0 | 0.00 |
| % executing | 7.04 | 3.74 | 2.92 | 3.06 | 2.43 | 2.99 | 3.01 | 1.92 | 1.99 | 2.85 | 2.76 | 3.29 |
| % free_slot | 0.00 | 0.07 | 0.19 | 0.22 | 0.47 | 0.14 | 0.10 | 0.24 | 0.27 | 0.40 | 0.22 | 0.10 |
| % pending_write | 0.01 | 0.00 | 0.00 | 0.01 | 0.12 | 0.00 | 0.00 | 0.00 | 0.02 | 0.04 | 0.02 | 0.05 |
| % remote_read | 67.2 | 80.9 | 83.4 | 82.4 | 85.3 | 83.3 | 83.9 | 85.0 | 82.1 | 74.2 | 75.5 | 79.2 |
| % worker_queue | 25.7 | 15.3 | 13.5 | 14.3 | 11.6 | 13.6 | 13.0 | 12.9 | 15.6 | 22.5 | 21.5 | 17.4 |

| Surging machines, mean | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 53.5 / 10.5 / 0.00 | 42.8 / 10.5 / 0.02 | 40.3 / 10.2 / 0.01 | 40.5 / 10.7 / 0.00 | 40.7 / 9.13 / 0.00 | 41.2 / 9.63 / 0.00 | 41.8 / 9.33 / 0.00 | 32.8 / 7.27 / 0.00 | 28.7 / 7.34 / 0.00 | 26.5 / 7.37 / 0.00 | 29.4 / 7.23 / 0.00 | 41.2 / 8.28 / 0.01 |
| Cores of the server / the load / the rest | 0.67 / 0.49 / 0.26 | 0.81 / 0.45 / 0.57 | 0.86 / 0.41 / 0.67 | 0.84 / 0.41 / 0.67 | 0.92 / 0.39 / 0.67 | 0.84 / 0.41 / 0.68 | 0.83 / 0.41 / 0.69 | 1.01 / 0.50 / 0.86 | 1.09 / 0.57 / 0.88 | 1.25 / 0.49 / 0.89 | 1.23 / 0.41 / 0.88 | 0.89 / 0.42 / 0.68 |
| Cores running / runnable: acceptor | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.05 | 0.01 / 0.06 | 0.01 / 0.06 | 0.00 / 0.02 |
| Cores running / runnable: admin | 0.01 / 0.00 | 0.01 / 0.00 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 |
| Cores running / runnable: control | 0.04 / 0.02 | 0.05 / 0.03 | 0.07 / 0.05 | 0.06 / 0.04 | 0.13 / 0.07 | 0.07 / 0.05 | 0.06 / 0.04 | 0.07 / 0.07 | 0.08 / 0.09 | 0.10 / 0.11 | 0.10 / 0.11 | 0.05 / 0.04 |
| Cores running / runnable: maintenance | 0.03 / 0.03 | 0.03 / 0.04 | 0.05 / 0.06 | 0.04 / 0.05 | 0.05 / 0.06 | 0.04 / 0.05 | 0.04 / 0.05 | 0.08 / 0.13 | 0.11 / 0.19 | 0.20 / 0.31 | 0.20 / 0.31 | 0.05 / 0.07 |
| Cores running / runnable: page-transfers | 0.02 / 0.02 | 0.01 / 0.02 | 0.02 / 0.05 | 0.02 / 0.04 | 0.03 / 0.06 | 0.02 / 0.04 | 0.02 / 0.04 | 0.03 / 0.09 | 0.04 / 0.12 | 0.08 / 0.21 | 0.07 / 0.19 | 0.02 / 0.05 |
| Cores running / runnable: worker | 0.58 / 0.25 | 0.70 / 0.46 | 0.70 / 0.54 | 0.70 / 0.54 | 0.68 / 0.54 | 0.69 / 0.54 | 0.70 / 0.53 | 0.81 / 0.77 | 0.84 / 0.85 | 0.85 / 0.78 | 0.85 / 0.67 | 0.54 / 0.40 |
| Tenants' peer traffic sent / received, MB/s | 3.68 / 1.07 | 2.64 / 1.93 | 3.95 / 4.04 | 3.72 / 4.00 | 3.94 / 4.48 | 4.30 / 4.67 | 3.61 / 4.24 | 7.14 / 8.47 | 10.3 / 11.6 | 19.6 / 18.8 | 18.0 / 17.2 | 4.67 / 4.73 |
| Borrowers' reads / writes, MB/s | 0.00 / 0.00 | 0.00 / 0 | 0.00 / 0.01 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.00 | 0.00 / 0.01 | 0.01 / 0.01 | 0.01 / 0.02 | 0.02 / 0.03 | 0.02 / 0.02 | 0.01 / 0.01 |
| Control / gossip traffic sent, kB/s | 8.40 / 4.37 | 12.7 / 6.06 | 10.4 / 26.3 | 10.0 / 4.79 | 9.63 / 4.83 | 10.1 / 4.76 | 10.4 / 4.77 | 9.56 / 4.77 | 8.38 / 4.86 | 8.31 / 5.14 | 8.33 / 5.28 | 9.27 / 4.82 |
| Thousand gets/s | 50.4 | 50.4 | 50.6 | 50.5 | 50.5 | 50.5 | 50.5 | 99.8 | 149 | 297 | 495 | 50.5 |
| Machines with failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 7.00 | 124 | 91.0 |

| Other machines, mean | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| CPU idle / stolen / waiting for disk, % | 67.2 / 3.55 / 0.01 | 51.9 / 4.17 / 0.05 | 44.2 / 4.99 / 0.01 | 45.7 / 4.34 / 0.01 | 40.3 / 5.93 / 0.01 | 44.7 / 4.69 / 0.01 | 44.8 / 4.20 / 0.01 | 29.9 / 9.87 / 0.00 | 26.0 / 12.0 / 0.00 | 25.9 / 12.2 / 0.00 | 26.9 / 11.4 / 0.00 | 46.0 / 4.30 / 0.01 |
| Cores of the server / the load / the rest | 0.07 / 0.04 / 0.19 | 0.10 / 0.04 / 0.31 | 0.11 / 0.04 / 0.37 | 0.11 / 0.04 / 0.37 | 0.15 / 0.04 / 0.36 | 0.11 / 0.04 / 0.37 | 0.11 / 0.04 / 0.38 | 0.12 / 0.04 / 0.45 | 0.13 / 0.04 / 0.47 | 0.14 / 0.04 / 0.46 | 0.13 / 0.04 / 0.46 | 0.11 / 0.04 / 0.36 |
| Cores running / runnable: acceptor | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.05 | 0.01 / 0.04 | 0.01 / 0.04 | 0.01 / 0.08 | 0.01 / 0.09 | 0.01 / 0.10 | 0.01 / 0.09 | 0.01 / 0.04 |
| Cores running / runnable: admin | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.01 | 0.01 / 0.02 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.03 | 0.01 / 0.01 |
| Cores running / runnable: control | 0.02 / 0.02 | 0.02 / 0.03 | 0.03 / 0.06 | 0.02 / 0.04 | 0.06 / 0.08 | 0.03 / 0.05 | 0.02 / 0.04 | 0.02 / 0.08 | 0.03 / 0.10 | 0.03 / 0.10 | 0.02 / 0.09 | 0.02 / 0.04 |
| Cores running / runnable: page-reads | 0.02 / 0.06 | 0.04 / 0.14 | 0.04 / 0.18 | 0.04 / 0.17 | 0.04 / 0.17 | 0.04 / 0.18 | 0.04 / 0.18 | 0.06 / 0.30 | 0.06 / 0.33 | 0.06 / 0.34 | 0.06 / 0.33 | 0.04 / 0.17 |
| Cores running / runnable: page-transfers | 0.00 / 0.01 | 0.00 / 0.01 | 0.00 / 0.02 | 0.00 / 0.02 | 0.00 / 0.03 | 0.00 / 0.03 | 0.00 / 0.02 | 0.01 / 0.07 | 0.01 / 0.10 | 0.01 / 0.17 | 0.01 / 0.15 | 0.00 / 0.04 |
| Cores running / runnable: worker | 0.02 / 0.04 | 0.02 / 0.06 | 0.02 / 0.08 | 0.02 / 0.07 | 0.02 / 0.08 | 0.02 / 0.08 | 0.02 / 0.08 | 0.03 / 0.15 | 0.03 / 0.17 | 0.03 / 0.17 | 0.03 / 0.17 | 0.02 / 0.08 |
| Tenants' peer traffic sent / received, MB/s | 0 / 0 | 0 / 0 | 0.00 / 0 | 0.00 / 0 | 0.00 / 0.00 | 0.00 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0.00 / 0.00 | 0 / 0 |
| Borrowers' reads / writes, MB/s | 0.36 / 1.23 | 0.65 / 0.88 | 1.35 / 1.31 | 1.33 / 1.23 | 1.46 / 1.30 | 1.56 / 1.42 | 1.42 / 1.19 | 2.83 / 2.39 | 3.87 / 3.43 | 6.28 / 6.55 | 5.73 / 5.98 | 2.00 / 1.95 |
| Control / gossip traffic sent, kB/s | 1.52 / 4.23 | 1.74 / 6.19 | 1.62 / 24.4 | 1.44 / 4.64 | 1.38 / 4.64 | 1.49 / 4.63 | 1.43 / 4.64 | 1.38 / 4.64 | 1.24 / 4.66 | 1.23 / 5.01 | 1.19 / 4.98 | 1.40 / 4.64 |
| Thousand gets/s | 4.15 | 4.26 | 4.27 | 4.27 | 4.26 | 4.26 | 4.26 | 4.26 | 4.27 | 4.26 | 4.26 | 4.26 |
| Machines with failed gets | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

| The slowest 10% of surging machines / the others | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| p99, ms | 63.4 / 10.9 | 91.2 / 17.6 | 104 / 29.6 | 97.5 / 27.5 | 466 / 191 | 93.3 / 28.6 | 91.2 / 24.9 | 133 / 49.8 | 149 / 80.7 | 2064 / 1124 | 2131 / 2064 | 1929 / 1862 |
| A slower machine: CPU stolen, % | 33.6 / 7.79 | 29.1 / 8.35 | 31.4 / 7.73 | 30.1 / 8.49 | 28.7 / 6.84 | 31.4 / 7.09 | 32.1 / 6.67 | 22.0 / 5.55 | 19.2 / 5.95 | 21.0 / 5.78 | 23.4 / 5.35 | 18.0 / 7.14 |
| CPU idle, % | 32.7 / 56.0 | 31.1 / 44.2 | 24.4 / 42.1 | 29.0 / 41.9 | 24.4 / 42.6 | 25.7 / 43.0 | 23.2 / 44.0 | 22.3 / 34.1 | 18.3 / 29.9 | 16.4 / 27.7 | 15.8 / 31.0 | 31.3 / 42.4 |
| More work: thousand gets/s | 50.0 / 50.4 | 50.6 / 50.4 | 50.7 / 50.5 | 51.2 / 50.4 | 50.8 / 50.5 | 50.1 / 50.5 | 51.2 / 50.4 | 100 / 99.8 | 153 / 149 | 299 / 297 | 503 / 494 | 50.2 / 50.5 |
| More work: thousand remote hits/s | 1.96 / 2.01 | 5.08 / 5.38 | 6.70 / 6.78 | 6.27 / 6.71 | 5.98 / 6.52 | 6.36 / 6.84 | 6.28 / 7.06 | 11.8 / 14.0 | 14.6 / 20.0 | 16.0 / 33.5 | 17.2 / 39.0 | 8.18 / 10.5 |
| A fault: lost probes, % | 0 / 0 | 6.75 / 4.79 | 0.01 / 0.01 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 | 0 / 0 |
| Waiting for others: remote read, ms | 6.80 / 2.56 | 6.87 / 2.71 | 8.28 / 3.46 | 7.33 / 3.14 | 19.0 / 13.5 | 4.99 / 2.67 | 8.43 / 2.29 | 8.62 / 4.88 | 9.94 / 5.99 | 11.0 / 6.47 | 10.4 / 5.90 | 7.50 / 4.13 |
| Largest wait | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read | remote_read / remote_read |

| Memory of the fleet | spike | rack_loss | healed | before | upgrade | after | donor_surge | load_2x | load_3x | load_6x | load_10x | recovery |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Borrowed / idle at the end, GiB | 9.23 / 8.09 | 14.0 / 2.31 | 15.6 / 0.06 | 15.8 / 0.08 | 15.3 / 0.02 | 15.9 / 0.07 | 15.8 / 0.03 | 15.0 / 0.10 | 14.7 / 0.01 | 14.7 / 0.02 | 14.6 / 0.00 | 14.0 / 0.07 |
| Lease requests refused, % | 0.03 | 0.65 | 15.2 | 28.4 | 52.7 | 22.9 | 30.4 | 59.1 | 75.2 | 76.6 | 79.4 | 57.9 |
| Hits that were remote, % on surging machines | 4.82 | 12.3 | 15.2 | 15.1 | 14.7 | 15.3 | 15.7 | 15.7 | 15.1 | 13.2 | 13.1 | 12.8 |
| % of misses: deleted | 0.83 | 1.24 | 1.51 | 1.45 | 1.68 | 1.46 | 1.49 | 2.13 | 2.81 | 3.72 | 4.01 | 2.86 |
| % of misses: evicted | 0 | 0.28 | 4.36 | 19.3 | 27.7 | 36.3 | 39.6 | 42.6 | 44.5 | 44.1 | 48.5 | 51.5 |
| % of misses: lender_lost | 0 | 1.47 | 1.84 | 1.08 | 0.59 | 0.37 | 0.28 | 0.20 | 0.12 | 0.06 | 0.03 | 0.02 |
| % of misses: recalled | 0 | 0 | 0.00 | 0.01 | 0.01 | 0.01 | 0.01 | 0.01 | 0.00 | 0.00 | 0.00 | 0.00 |
| % of misses: unavailable | 0.02 | 1.45 | 0.82 | 0.83 | 4.95 | 0.94 | 0.45 | 1.64 | 5.15 | 11.6 | 6.68 | 3.75 |
| % of misses: unknown | 99.2 | 95.6 | 91.5 | 77.3 | 65.1 | 60.9 | 58.2 | 53.4 | 47.5 | 40.5 | 40.8 | 41.9 |

| Machines | Half / 90% / the last |
| --- | --- |
| Joined, s after the last server's start | 1.40 / 1.56 / 1.85 |
| First remote page, s into the surge | 11.5 / 13.0 / 13.5 |
| Half of its peak of remote memory, s into the surge | 39.2 / 43.8 / 53.5 |
| Peak RSS of the server, MiB | 201 / 219 / 410 |
