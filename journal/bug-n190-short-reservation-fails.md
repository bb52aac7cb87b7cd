# N190: a `reserve --wait` for under about 8 s fails on unevenly reserved shards (open)

Found by an independent tester (a model), as a regression of the fix of N171. One shard held 280 MiB by reservation, the other none, and nothing else was idle.
`reserve carts 280MiB --for 5s --wait` exited with 1 after 10 s, in three of three runs with 3 or 5 s. On fc801fe it succeeded after 1.3 s.
With `--for 8s` or `1h` it succeeds. No item was lost.

**Cause.** The first phase raises the other shards with the new duration, and waits out the stall timeout of 10 s. Both reservations expire meanwhile,
the shards return their pages, and the shortfall then exceeds `surplus_bytes`.

**Other effects of that phase.** An interrupted command left 280 + 140 MiB reserved for the whole new duration. After a `reserve carts 0` from another
terminal, the second phase reinstated the reservation. Each showed in two of two runs.

**No fix was tried.** It was found too late to test one. The first phase could use a longer duration. The fix of N171 stays, since that bug lost items.

**Workaround.** Use a longer `--for`.

**Tests.** `test_short_reservation_gets_the_pages_that_a_lowered_shard_releases` and `test_interrupted_reservation_leaves_no_excess`
in `tests/cli/test_lowered_reservations.py` are expected to fail.
