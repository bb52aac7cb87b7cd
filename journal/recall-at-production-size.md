# Drains, recalls and surges of large tenants

At 813c450 a borrower of 26 GiB lost millions of items beside idle memory: in a drain, at its lender's SIGTERM, and when the owner filled at 200 MB/s. Moving segments unchanged made the move
fast. This entry is about what happens when it is still too slow.

## An owner and a slow holder

The owner fenced whatever had not arrived 60 ms before it was needed. Simulated in `SlowHolderTest`: the owner fills 44 pages at one in 50 ms, and three servers are idle.

| Pages fenced, when the holder moves one in | 10 ms | 60 ms | 150 ms | 300 ms |
| --- | --- | --- | --- | --- |
| Before | 0 | 5 | 23 | 30 |
| Recall twice as far ahead as the latest recalls took | 0 | 2 | 10 | 13 |
| Borrow idle pages for the late ones | 0 | 0 | 0 | 0 |
| **Both** | 0 | 0 | 0 | 0 |

The longer lead stays, since it also helps an owner that cannot borrow, and it makes several holders move at once. Its first version applied beyond the owner's size too. An owner of 5 GiB then
borrowed 2.7 GiB that it never filled, and took it from its own borrowers (measured).

A holder evicted half a notice, 250 ms, after it began, even while its request for replacements was open. It now waits for that request. That is safe because a fence takes the pages that the
holder lists as its coldest, where it took the newest grants. The list is made only after an owner's notice or a recall, at most twice a second, since it visits every leased page.

## Drains

A drain without a notice is a notice of a minute that each returned page renews. That exposed an old fault: when any notice of a lease expired, the lender fenced the pages of its *first* notice. An owner's
half second would have ended the whole drain.

The commands polled the tenants' counters for 2 s, while a sweep was still counting, and included other lenders' recalls. A borrower now records each drop's count under its lender before it confirms
the recall, and the command waits for that. One recall printed 13,008,181, and the item count fell by 13,008,182, from two samples under load (measured). Evictions have no cause of their own, so a tenant with unreplaced
pages reports all of them, and any other tenant none.

## Work that followed the size

A request listed every lease, and the auction searched them for each lot. `LeaseBook` keeps them ordered by their cheapest ask, and an auction for N pages reads at most N. An owner's recall still lists all.
The limit of 128 returned pages in half a second is gone: the transport paces the moves.

## The curve of a 200 GB tenant

Wrong guess: that it has too few samples. Its rate of 0.01% to 0.07% gives the shape over hours, and the request count is exact. But a change of the rate counted only after one request for each item.
Simulated, for a surge of 20 times on the same keys, until the bid has followed:

| Items; gets a second | Before | A rise also counts after 65,536 requests |
| --- | --- | --- |
| 2 KiB; 54,000 | 1,000 to 3,000 s | Under 5 s |
| 400 B; 54,000 | 3,000 to 20,000 s | Under 5 s |
| 2 KiB; 320,000 | 100 to 300 s | Under 5 s |

A fall keeps the old rule, since a stall must not make a tenant sell. A surge on new keys was recognized within 3 s already. It bids only on credit until it has touched about the tenant's size.

## Measured

One run each, over loopback. [Production size, measured](production-size-measured.md) has later and larger runs.

| Case | Result |
| --- | --- |
| 1 GiB local, 4.7 GiB borrowed, 200 B values: the owner of 2.4 GiB fills at 500 MB/s | No item lost by either |
| That lender's SIGTERM | 3.0 s; all sampled keys hit |
| First reply of a 48 GiB server | 0.04 to 0.13 s in three starts, with no change |
| 233,000 leased pages of 16 KiB | Control thread: 0.4% idle, 0.8% to 4.7% under load. A drain of 106,000 pages took 4.8 s, and a recall 0.2 s. |

The reclaim storm, on 32 cores and before the new space manager: 200 borrowers of 32 MiB hold 35.5 GiB of one donor, and read 20,000 keys a second.

| | Half / 90% / all back | Lost of 39 million items |
| --- | --- | --- |
| `drain`, with 45 GiB idle | 8.7 / 16.7 / 18.8 s, or 2.0 GB/s | **144,000**: 130,000 evicted and 14,000 recalled. The command reported none, so they had replacements, and this donor fenced none. Their cause was not traced. |
| The owner fills at 1 GB/s, with nothing idle | 20.5 / 36.1 / 40.2 s, at the pace of the fill | All that had no space, by eviction and none by a fence. The owner evicted nothing, and its sets' p99 was 0.5 ms. |
| The owner fills, with 45 GiB idle | The run exceeded its limit of 210 s, with no result | |

With 66 borrowers on only 5 CPUs, an owner at 500 MB/s evicted nothing, but the borrowers lost 8% to 24% beside idle memory, before they waited for open requests. Grants took up to 2 s there. A borrower asks
a further lender after 50 ms of silence, so they borrowed three times their need and used the idle memory up. Keeping the offers of a lender with many requests did not help.

A drain on those CPUs, on a machine at a load of 200, borrowed three times its need too, and lost 5% of the items: the borrowers then took pages from each other at the new lenders, whose recalls the command does not count.
That may also explain the loss of the large drain. Under a notice of over 5 s a borrower now waits for its first request. The same drain, at a load of 135, then took 10 s instead of 60, and 298 of 4.8 million items were evicted,
which the command did not count. The large drain was not measured again. In these runs the 66 simultaneous fills had lost 0.1% to 2% beforehand, for a cause that was not traced.
Under an owner's short notice it still asks further lenders.

## The causes of the storm's losses

Traced with 40 borrowers and 4 to 7 GiB lent, on CPUs at a load of 60 to 130, by logging each trade and eviction. One run each, so the figures show a cause and not its size.

| Cause | Change | Items lost before and after (measured) |
| --- | --- | --- |
| A borrower that had bought twice returned the excess to some lenders. The others still had its earlier bid, and recalled live pages as idle for a further buyer, with a notice of 250 ms. | A purchase of idle leased pages is conditional: the lender cancels the notice for what the holder does not return. Fresher bids would only have shortened the window. | The owner fills at 300 MB/s: 128,582 and 0 |
| A fetch from a draining page arrived while all replacements were suspect and no local slot was free. The cleaner evicted its items. | It abandons that fetch | `drain`: 824 and 0 |
| In simultaneous fills, the donor was unavailable or its first uploads were late, until a writer had waited up to 200 ms. All traced evictions came within the first 13 leased pages. The likely cause is the queue of handshakes. | None. This is the rule for a silent lender. | 0 to 0.7% |

Three attempts at a deterministic test of the second cause all passed without the change. `EvacuationLosesNothingWhileItsReplacementIsSuspect` therefore checks the outcome only.
`drain` now counts recalls at every lender whose lease is new or has grown. It still omits evictions by a tenant that had replacements for all pages.
A tenant that buys idle leased pages on its own server still gives a firm notice.

With both changes:

| Case, one run each | Half / 90% / all back | Lost |
| --- | --- | --- |
| 32 quiet cores, 200 borrowers, 36.9 GiB lent and 45 GiB idle. The owner fills at 0.9 GB/s. | 24.0 / 41.4 / 45.8 s, at the pace of the fill | None of 42.7 million, and none by the owner. 0.39% had been lost in the borrowers' own fills, which used 99% of the donor; that run was not traced. |
| The same with `drain` | No result: the borrowers had not finished their fills at the limit of 150 s. It was that machine's first run. | |
| 200 borrowers on 10 shared CPUs, 15 GiB lent, `drain` | No result: the command saw only 9.5 of 18.6 GiB idle, and refused. Half of the gets were already missing, at read timeouts and failed connections to the donor. | |
| 100 borrowers at a load of about 100, 3.6 GiB lent. The owner fills at 300 MB/s. | 11.5 / 16.7 / over 20 s | **4.2%**, nearly all in fenced pages. Not traced. |

## Tests replaced

`CanceledReleaseTest.RevertedFloorLeaves*` and `test_drain_counts_the_items_lost_at_a_crashed_replacement` were expected to fail, and are now ordinary. The fault simulator makes a third of its drains open-ended,
with no further random draw, and gives them their notice when the faults end.
