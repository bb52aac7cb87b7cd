# Flow control

## Problem

Release 0.1.0 granted turns for whole pages, which bounded nothing below a page and nothing for item reads. A lender with
fewer than 12 borrowers could not report congestion, an overloaded one recalled a quarter of its pages without notice, and
every get waited 50 ms for a paused lender. `faults.remote_latency` shows each. Its figures for 0.1.0 and for this design are
in docs/flow-control.md.

## What is measured

| Option | Why not |
| --- | --- |
| The application's round trip | It includes both schedulers. On a loaded machine the longest silence was 5 to 14 ms, with an idle link. |
| `tcpi_rtt` | It is smoothed, includes delayed acknowledgements, and misses what BBR holds back in the socket |
| `SO_MAX_PACING_RATE` | It needs the link's rate, and paces only the sender, so read-backs would need state at the lender |
| **Kernel arrival times, less the lender's hold time** (chosen) | 4 bytes in each reply. At a load average of 26, under 1% of the reads were 1 ms late. |

These options were argued, not built. The borrower owns the controller because it alone sees a queue on its own link, and because
it can pace read-backs by when it asks for each chunk.

## The controller in virtual time

`link_controller_test.cpp` puts 1 to 400 borrowers behind one 1 Gbit/s queue, with open-loop reads. All figures here are simulated.

| Step | Case | Before | After |
| --- | --- | --- | --- |
| Transfers stay stopped for 200 ms after a shed read | 8 borrowers, reads at 80% of the link | 7.5% shed, while transfers had 23% of the link | None shed |
| Above 20 ms, shed without waiting for the effect of stopped transfers | 1 borrower, reads jump to 300% | p99 578 ms in the first 3 s | 138 ms |
| The gain decays to 1/64 instead of 1/8 | 8 borrowers at 120% | p99 7.3 ms | 2.0 ms |
| The gate stays on at that gain for 60 s | 1 borrower at 300% | p99 123 ms | 5.5 ms |

The first three were made together, so their attribution is inferred. The last was a wrong guess: I expected an overload to keep
showing a standing queue. One borrower drains the queue with every closure, so the gate expired and the overload began anew.

With 400 borrowers that all start transfers in the same instant, p99 is 110 to 200 ms for the first 3 s, and then 7 to 10 ms. Their
smallest windows add up to 13 MB. With exponential jitter of 2 ms that the base has not learned, up to 0.7% of the reads are shed.

## On real processes

- A client with 32 connections queues at most 128 KB in the network, and the rest in its own pool. In 0.1.0 the network's delay was
  then 3 ms while gets took 3 s. So a shallow queue that stands for 100 ms also starts shedding.
- A gap of any length first counted as congestion. The cache then stopped compacting and waiting, and a 400 Mbit/s link had 6% to 12% more
  misses than 0.1.0. Congestion now needs a gap of twice the target.
- The rewritten cache let a writer wait for as long as transfers kept finishing. Paced transfers always do, so sets ran at the link's
  spare rate and filled the pool: p99 was 300 to 670 ms at 400 Mbit/s, and 41 to 140 ms with a paused lender. A writer now evicts at
  once if a lender lags. This failure was invisible on a loaded machine, where the static tenant had such latencies too.
- Chunks did not slow bulk writes on loopback: 1.4 to 1.7 GiB/s in `page_io_benchmark`, one run, as before.

## The deadline

slow-lenders.md rejected an adaptive timeout, since a mutation that could not read its item deleted it. Mutations now wait, and
a missed deadline keeps the connection and the item. A mean or a quantile of a short window cannot bound misses at 0.01%, so the
deadline follows the longest recent silence. The price: one stall of 10 ms sets it to 20 ms for up to a minute.

## The recall notice

A notice in proportion to the bytes needs a rate, and delays the owner by half of it. The lender instead extends the notice with each
returned page. Since its borrowers share its link, the timeout is multiplied by their count, up to the lease term.

## Open

- The target of halving transfer bytes is not met. With free leased pages, uploads alone are 0.21 bytes for each byte of remote hits,
  as in 0.1.0, and only uploading fewer items can lower that. With full lenders the rewritten cache moves 2 bytes, against 0.2, and
  has 36% fewer misses. I infer that it reads segments back to keep their survivors.
- The slowest get at a silent lender takes 18 to 29 ms and not 10. Even a quiet machine has gets of about 10 ms in a sale's first
  seconds, which probably double into the deadline. I did not trace them.
- On the borrower's own full link, one phase had a p99 of 299 ms. I did not find out why.
- Requests that reach a connection while it awaits a remote read start their own reads only afterwards.
- The stopped transfers of 400 borrowers still take 13% of 1 Gbit/s.
- The controller has not run on many machines, where jitter is correlated.
