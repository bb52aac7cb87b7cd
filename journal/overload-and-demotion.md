# Demotion and the cleaner's budget under overload

The questions, which [the run on 400 machines](main-job-400.md#the-main-job-on-400-machines-at-50790213) left: how many of the reads in `triple_load` does the cleaner's budget cost, and do fewer gets fail if a tenant
stops demoting while its connections shed? One machine cannot answer them, because the tunnels' CPU time and the hosts' pauses decide when the budget and the shedding apply.

**The answers: the budget costs 0.013 of the reads without trading on loopback, and at most 0.027. Stopping demotion does not end the failed gets.** A third cause appeared: uploads can stop almost entirely.
No variant was better on real links, so the product is unchanged. All variants are patches of main shortly after 50790213. The runs took 76 core-hours.

## The budget, on loopback

Measured: `main-job 4`, with all servers on one machine of 8 cores, and each row on two such machines. The figures are the surging tenants' misses, in thousands. No get failed.

| `remote_pressure` | Before `second_wave` | `second_wave` | `donor_surge` | `triple_load` | All |
| --- | --- | --- | --- | --- | --- |
| Always 0: survivors are fetched | 469, 469 | 836, 832 | 303, 303 | 928, 947 | 2,536, 2,551 |
| Adaptive, as released | 469, 469 | 833, 835 | 320, 314 | 950, 1,005 | 2,572, 2,623 |
| Always 1 | 469, 469 | 840, 838 | 327, 328 | 1,022, 1,020 | 2,658, 2,655 |

Without trading, a surging machine misses about 4,230. So the budget costs 0.013 of that here, and 0.027 at its maximum. That is at most half of the step from 0.64 to 0.70.

## Real links

Measured on ten fleets of 8 machines: two surging ones of 4 cores, and six of 2. The variants ran at once, and changed fleets between the rounds. `main-job 8` got a last phase of 20 s at 42,000 requests/s
for each storefront, to provoke failures. A run is one surging machine in one round. Figures are means of the runs, in thousands; reads include failed gets.

| Rounds | Variant | Runs | `triple_load`: reads | Failed gets; runs with any | Last phase: reads | Failed gets; runs with any | CPU stolen in the two, % |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 2 | Trading off | 8 | 1,452 | 0 | 1,561 | 0 | 10, 11 |
| | Unchanged | 8 | 1,173 | 33; 2 | 1,474 | 257; 3 | 5, 6 |
| | A: `remote_pressure` is 0 | 8 | 1,209 | 0 | 1,496 | 98; 3 | 15, 14 |
| | B: no demotion or remote compaction for 1 s after a shed, in a tenant that evicts | 8 | 1,210 | 13; 1 | 1,533 | 197; 2 | 14, 16 |
| | C: B, and the CPU raises `remote_pressure` only in that second | 8 | 1,289 | 0 | 1,397 | 2; 1 | 11, 11 |
| 3, 4 | Unchanged | 18 | 1,198 | 3; 1 | 1,411 | 83; 3 | 15, 13 |
| | D: free slots behind a full link are no part of an evicting tenant's reserve | 16 | 1,208 | 32; 1 | 1,456 | 126; 5 | 16, 13 |
| 3 | E: D, and likewise at a lender that lags | 6 | 1,176 | 0 | 1,480 | 240; 3 | 10, 12 |

Runs of one variant differ by up to 700,000 reads in `triple_load`, and few runs have most of the failed gets. So no difference between the variants with trading exceeds the noise.

- **Wrong guess: that uploads keep an overloaded server below a local cache.** Under B, one machine sent 7 MB/s to its lenders and failed 915,000 gets, with 33% of its CPU stolen. Another sent 21 MB/s and failed 662,000, with 11%.
  Under A, one sent under 1 MB/s and failed 684,000. Without trading none failed, also at 33%. Maintenance took 0.35 to 0.42 cores on those three, against 0.23 without trading. [A trace](overloaded-borrower.md) later found the cause.
- **C failed the fewest gets, but missed the most in `triple_load`.** Its machines ended that phase with 759 MB borrowed instead of 969. My guess is that the market sells the leased pages that stay free. It deserves more runs, with those pages kept.

## Uploads that stop

In 6 of the 26 unchanged runs, a machine sent under 10 MB/s in `triple_load`, where the fastest send 90. Those read 1,291,000, and the others 1,161,000. One of them lost only 5% of its CPU, and had 23% idle:
it demoted 546 MB, sent 45 MB, and missed as often as without trading. Its lenders paused often. On 400 machines, the tenth that sent least sent 20 MB/s and missed 1,217,000, against 1,145,000 for the tenth that sent most.

One mechanism repeats in virtual time. Evictions free slots at all lenders, and uploads take only those of lenders that accept them. So the free slots accumulate behind a full link until they are the whole reserve, and then
nothing is evicted at the other lenders. With one of two links full, uploads fall from 5.4 to 0.2 MB, and 1,788 of the last 3,000 items hit. 

D passes that test, the unit tests and the fault tests. But 3 of its 16 runs still sent under 10 MB/s, so real links have a further cause, perhaps the pacer's window. It was not kept.

| Attempt at D | Result |
| --- | --- |
| Adding the slots to the reserve everywhere | The market no longer saw their pages as free, which `ALenderWithAFullLinkGetsNoTransfer` caught. Round 3 ran this form, and round 4 one that reports them as free. |
| Adding them only in the planner's balance of both tiers | Uploads still stopped, at 0.3 MB |

## The fix

The stall is more general than D assumed. Evictions free slots at all lenders alike, so the uploads of a full tenant cannot exceed its slowest lender's rate times their number, also if that link is merely slow.
And a remote compaction whose best source is behind that link delays every remote eviction. Now an overflowing tenant skips *backlogged* lenders when it reclaims slots, and does not count their free ones.
Unlike under D, their items stay. Hits among the last 3,000 items, simulated by `EvictingTenantTest`:

| One of two lenders | Before | Slots added to the reserve | Slots not counted as free |
| --- | --- | --- | --- |
| Its link is full | 1,788 | Over 2,900 | Over 2,900 |
| Its link has 1/50 of the rate | 1,876 | Over 2,900 | Over 2,900 |
| Its link is full, and it has just granted 100 pages | Not run | 2,009: staged segments counted as uploads to come | 2,893 |

The first version also skipped new pages at once, and evicted beside a link that sufficed (`ATenantThatWasFullWaitsForItsNewPages`). They are now skipped only for 1 s after a local eviction, which costs the last row's 107 items.
[The run on real links](overloaded-borrower.md) followed. `memtide-sim search` (0.927 of LRU's misses) and the demo (0.116 of static memcached's reads) are unchanged.
