# Slow and lossy lenders

## Problem

On 8 and 50 machines, borrowers' p99 was 54 to 104 ms against 5 to 17 ms without trading. A suspect lender was trusted
again after one probe, and I took that for the cause. It was two other things: a lost segment waited for TCP's 200 ms
timeout, and nothing ever moved a borrower off a lender that stalls.

The figures are from `faults.slow_lender` on two cores of a busy machine, one run each unless scale-0.1.0.md has a range.
"Late" is the window from 5 s to 15 s after the fault begins.

## Packet loss

A client connection waits for its batch, so a link has one request in flight, and no later segment reveals a loss. With
2% loss each way at all 8 lenders:

| Step | Misses/s | p99 (ms) |
| --- | --- | --- |
| Before | 1,900 to 3,800 | 1,600 to 4,300; the client falls behind |
| An empty read after 5 ms, whose acknowledgement triggers a fast retransmission | 520 to 1,050 | 68 to 74 |
| The first empty read after 1 ms, for a second after a stall | 670 | 51 |
| `TCP_RTO_MIN_US` of 20 ms | 8 | 26 |

Of 660 retransmissions, about 2% are lost again. Only a timeout repairs those, and before the last step each became a
read timeout. The probe and the new connection then lost a SYN now and then, which costs a second. Kernels without the
option stay at the third row. Repeating the reads on a second connection would help them too, and was not built.

## Probation: built and removed

Commit "Repair lost reads early, and move off slow and unreachable lenders" made a lender answer probes for 25 to 100 ms
after repeated timeouts. A lender that pauses for 100 ms in every 170 ms then never passed, so its items could not be
read back, and all of them became misses:

| Variant | Misses in 15 s | Late p99 (ms) |
| --- | --- | --- |
| Before | 11,500 | 51 |
| Moving off, with probation | 10,400 | 1.6 |
| Moving off, without probation (chosen) | 1,200 | 1.0 |

An adaptive read timeout was not built, for the same reason: it turns slow hits into database reads, and a mutation that
cannot read its item deletes it. Only the stall threshold adapts.

## What counts as slow

Mean latency fails, because a closed loop takes one sample in a stall and thousands outside it. The share of the time
that a read is overdue does not have this bias. It is summed in timer intervals, so a pause of the borrower counts as
one at most. With the borrower paused for 70 ms in every 120 ms, it had 7 to 10 misses a second, as without a fault.

Leaving costs hits when no other memory exists. The first limit, a quarter of the tenant, became an eighth. Even so,
giving up 9% of its memory took a tenant with uniform keys from 1,000 to 1,670 misses a second. That is the price of the
latency.

## A congested donor

The first version made the fleet worse. A donor with 400 borrowers is slow because of them, most of all while they
upload.

| Version | Run | Outcome |
| --- | --- | --- |
| An empty read every 5 ms of a stall; leave at the first report | 50 machines | The donor was named in 4,220 suspicions, against 385 before any change. 437 borrowers left, most within 10 s, and it lent 282 of 8,192 pages. |
| At most one empty read for 8 batches; each borrower waits a random 0.5 to 2 s of stall | 400 machines | 251 borrowers left within 8 s, and it lent 877 pages |
| About 8 borrowers leave for each round of reports, and the donor pauses its grants for 2 s (chosen) | 50 machines | 82 left, and it lent 7,350 pages to 452 borrowers. p99 was 110 ms for 15 s, against 30 ms with the donor abandoned. |

The last row takes hits over latency, and on 400 machines p99 reached 262 ms. congested-lender.md continues from
there.

## Replacing a lost lender

`faults.lender_loss --rate 50000`, in which half of the remote pages are lost. Hit ratios of three runs of each fault:

| Window | Replaced after the 5 s term | Replaced after 0.5 s |
| --- | --- | --- |
| 0.5 s to 5 s | 65% to 69% | 73% to 74% |
| 5 s to 10 s | 79% to 81% | 87% to 88% |

That is 29% fewer misses. If every lost item missed exactly once, the ratios would be about 77% and 90%. The lost pages
count as recalled with notice, so the market needed no change, and a lender that returns in time keeps what was not
replaced.
