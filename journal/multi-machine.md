# Runs on many machines

The results are in scale-0.1.0.md. No run found a wrong value, a page leased twice or a broken floor. The first round, on
8 and 50 machines, found the latency problem that slow-lenders.md solves. The second added 400 machines, a real surge of
the donor in place of `memtide recall`, and `off` and `local` under the same faults.

## Tests that proved less than they seemed to

| Attempt | What was wrong | Change |
| --- | --- | --- |
| `memtide-history` on a 2 MiB tenant with a 24 MiB reservation | 3.3 million operations passed with 0 remote hits: an idle tenant on the same server supplied every page | The idle tenants got servers of their own. The second run had 465,000 remote hits and 24,841 failed remote reads. |
| A one-way partition along the sides of the preceding partition | No remote read failed, since the borrowers had already moved to lenders on their own side | One borrower lost what it sent to all lenders, and the other what they sent to it. Remote memory fell from 57 MiB to 2 MiB. |
| The second run on 8 machines | The start script rewrote the cluster key while servers read it. One `fleet` server refused to start, as did the replacement of the destroyed one. | Only its one-way partition and its healing times are reported, beside the history check, whose servers all ran. |
| 1,000 servers with 12 MiB cold tenants | Idle memory was never exhausted, so the 1 GiB donor lent 27 MiB to 31 servers. Database reads were 9.9 million. | With 7 MiB cold tenants, it lent 994 MiB to 466 servers. |
| CPU time from `/proc/PID/task` | The resolver's short-lived threads ended between the listing and the read, and the recorder failed on many machines | The recorder skips them, and reads the process total too. Ended threads account for about 0.1% of a core. |

## First round: lenders that are slow part of the time

With 2% loss at every server, the surging tenants' p99 was 348 ms, against 57 ms with trading off. The second run gave
199 ms against 114 ms, and 199 ms in mode `local`, so loss on the clients' own connections explains much of it. Loss at
the lenders alone isolates the effect: 104 ms against 5 ms, with 9.6 suspicions a second. Database reads were still
0.44 of those with trading off.

On 50 machines, p99 was 54 to 74 ms once memory was borrowed, with 125 to 212 suspicions a second. The donor with 466
borrowers was the expected cause, but it appears in 385 of 8,690 logged suspicions. A machine with 60% steal time
appears in 5,436. Only 2 were transfer timeouts.

## Second round

| Run | Commit | Database reads | p99 once memory is borrowed | Finding |
| --- | --- | --- | --- | --- |
| 8 machines | ccd0d22 | 273,000 | 48 ms under loss at the lenders | A lender beyond the read timeout lost its session, and could be asked again at once |
| 50 machines | bccf46b | 13.3 million | 30 to 60 ms | The donor lost its borrowers before its surge, which then recalled nothing. Trades ran away. |
| 400 machines | 01e63bc | 28.1 million | 24 to 91 ms | The donor had 113 borrowers left at its surge |
| 50 machines | 36eee77, before a rebase | 12.1 million | 24 to 110 ms | The donor had about 450 borrowers shortly before its surge |
| 50 machines, final | 646ca91 | 11.7 million | 14 to 38 ms | |
| 400 machines, final | 646ca91 | 22.3 million | 15 to 262 ms | Keeping the donor's borrowers saves reads and costs latency |

The cache and the market changed between these commits too, so the rows do not isolate any one change.

The runaway: in the 30 s after the partition healed, grants rose from 1,500 to 6,500 pages a second and recalls to
2,100, mostly of single empty pages and evenly over all machines. Database reads stayed at 66,000 a second. I guessed at
a chain in which each recalled borrower preempts another. It did not appear with 50 servers on one machine, with or
without a pause of a third of them, nor with 200 simulated servers, nor in any later run. Its cause was never isolated.
The sign is `recalled_pages_total` growing ever faster under steady load.

Delay at two lenders got worse at p99, from 54 ms in the first round to 81 ms (67 ms in the rehearsal), and better at
p50, from 13 to 7 ms. The borrowers moved off after 1 to 4 s, and the read-backs cross the delayed link. I did not test
that explanation.

## Third round

congested-lender.md has the runs that led to scheduled transfers. The 50-machine workload then ran at de5b1b5: 11.6
million database reads against 11.7, and a p99 of 19 to 44 ms against 14 to 38. So scheduling changed nothing there. The
44 ms came while 34 borrowers left a slow lender, and 76 of the run's 102 departures were from one machine
that was not the donor's.

The faults on 8 machines were repeated at de5b1b5, since turns measure delays with wall clock timestamps and had met no real
loss. There was no violation, and 268,000 database reads against 283,000. The surging tenants' p99 was 25 ms under loss (48
before), 49 ms under delay (81) and 18 ms under clock steps (25). These machines were faster with trading off too, so that is no
measured gain. The history check had 8 reply timeouts; the paused machine was home to one of its tenants.

The simulator got a second page of overhead for each tenant, and an optional link limit. Database reads in millions:

| Workload and mode | One page | Two pages | And 850 Mbit/s | Measured |
| --- | --- | --- | --- | --- |
| 400, `local` | 19.0 | 20.5 | 20.5 | 20.9 |
| 400, `fleet` | 10.3 | 11.6 | 12.2 | 13.1 on 80 machines |
| 50, `local` | 13.2 | 13.5 | | 13.3 |
| 50, `fleet` | 8.0 | 8.0 | | 8.2 |

The one-page figures for 400 are from 646ca91, so they include changes of the market. I had expected the second page to
spoil the 50-machine fit, and it stays within 3%. A link that only reported congestion to the tracker hardly limited a
small lender, whose recalls stop at a quarter, so reads beyond the link also count as misses.

## Not done

- Repeats on one commit. Each published cluster figure comes from one run.
- 400 machines with scheduled transfers. Their workload ran on 80.
- Production-size tenants on many machines.

## 50 machines after the fixes of the backoff and the drain

Only `fleet` was repeated, once, at 7d6ff16. It read the database 11.4 million times against 11.6, and p99 with borrowed memory was
13 to 24 ms against 19 to 44. The machines differed, and the worst lost 32% of its CPU time against 46%, so the lower latency is no
evidence for the changes. The burst of gossip now fell into the partition's phase (18 messages/s), since the healing came a second
before its end.
