# N171: a failed `reserve` lowered one shard's reservation for 10 s

Found by an independent tester (a model).

**Symptom.** One shard had 280 MiB by `--node`. A larger total, split by size, gave it 150 MiB until the shortfall 10 s later. It lost
22,172 of 60,000 idle carts, and the command said only that the earlier reservation was in force again.

**Cause.** All shards got their new sizes at once, before it was known whether the total could be met.

**Fix.** If a shard holds more than its new share and others need pages, the command first raises the others. It lowers the shard
once they hold their shares, or if the pages that it would release cover their shortfall.

**Rejected.** Lowering only after the others are met: an even split of the same total would then always fail in a fleet without idle memory.

**Cost.** Such a split takes 10 s longer.

**Limit.** If the released pages would cover the shortfall but only some of them are idle, the command still fails after it has lowered
the shard. It then says so. The status does not tell how many reserved pages would be idle without the reservation.

**Tests.** `tests/cli/test_lowered_reservations.py`. `test_failed_reservation_lowers_no_shard` failed without the fix. The last test shows the limit,
and is expected to fail.
