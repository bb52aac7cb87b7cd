# Runs on many machines

The results are in docs/scale.md. No run found a wrong value, a page leased twice or a broken floor, and the server was
not changed. The run on 400 machines did not take place, for lack of time.

## Tests that proved less than they seemed to

| Attempt | What was wrong | Change |
| --- | --- | --- |
| `memtide-history` on a 2 MiB tenant with a 24 MiB reservation | 3.3 million operations passed with 0 remote hits: an idle tenant on the same server supplied every page | The idle tenants got servers of their own. The second run had 465,000 remote hits and 24,841 failed remote reads. |
| A one-way partition along the sides of the preceding partition | No remote read failed, since the borrowers had already moved to lenders on their own side | One borrower lost what it sent to all lenders, and the other what they sent to it. Remote memory fell from 57 MiB to 2 MiB. |
| The second run on 8 machines | The start script rewrote the cluster key while servers read it. One `fleet` server refused to start, as did the replacement of the destroyed one. | Only its one-way partition and its healing times are reported, beside the history check, whose servers all ran. |
| 1,000 servers with 12 MiB cold tenants | Idle memory was never exhausted, so the 1 GiB donor lent 27 MiB to 31 servers. Database reads were 9.9 million. | With 7 MiB cold tenants, it lent 994 MiB to 466 servers. |
| CPU time from `/proc/PID/task` | The resolver's short-lived threads ended between the listing and the read, and the recorder failed on many machines | The recorder skips them, and reads the process total too. Ended threads account for about 0.1% of a core. |

## Open: lenders that are slow part of the time

With 2% loss at every server, the surging tenants' p99 was 348 ms, against 57 ms with trading off. The second run gave
199 ms against 114 ms, and 199 ms in mode `local`, so loss on the clients' own connections explains much of it. Loss at
the lenders alone isolates the effect: 104 ms against 5 ms, with 9.6 suspicions a second. Database reads were still
0.44 of those with trading off.

On 50 machines, p99 was 54 to 74 ms once memory was borrowed, with 125 to 212 suspicions a second. The donor with 466
borrowers was the expected cause, but it appears in 385 of 8,690 logged suspicions. A machine with 60% steal time
appears in 5,436. Only 2 were transfer timeouts.

Two remedies are untried: a delay before trusting a lender again that grows with each recent suspicion, and a market that
moves pages away from such a lender. The first would trade hits for latency.

## Not done

- The run on 400 machines. Its donor may serve several hundred borrowers at four times the rate, so give it more than one core.
- Repeats. Most figures come from one run.
- A recall caused by the donor's own surge. These runs used `memtide recall`.
- The simulator on the same workload, which would test the explanations of the differences.
