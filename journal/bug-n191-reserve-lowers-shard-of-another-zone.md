# N191: a failed `reserve` lowers a shard whose pages the others cannot use (open)

Found by an independent tester (a model), as a sibling of N171. One shard held 60,000 idle carts by a reservation of 280 MiB. The other was in another zone,
or had `mode = "local"`, beside a busy tenant. An even split of 280 MiB failed after 21 s, and the first shard lost about 20,000 carts.
The command says that it has lowered shards. It is no regression: fc801fe loses as many.

**Cause.** `change_reservations` compares the shortfall with the `surplus_bytes` of the whole fleet, not with those of the same `TradingGroup`.

**No fix was tried.** It was found too late to test one.

**Workaround.** Reserve for each shard with `--node`, and raise before lowering.

**Test.** `test_failed_reservation_lowers_no_shard_of_another_zone` in `tests/cli/test_lowered_reservations.py` is expected to fail.
