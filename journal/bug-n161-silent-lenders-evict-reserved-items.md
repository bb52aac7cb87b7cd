# N161 (open): writes evict reserved items while all lenders are silent

Found by an independent tester (a model), as a lead. With 16 workers on each of four servers and slow readers, a tenant of 32 MiB with a reservation of 700 MiB evicted 8 to 20 items in 4 of 9 runs.

**Cause.** The servers shared 3 CPUs, so lenders missed the `read_timeout` of 50 ms. On 2 CPUs of a loaded machine, 3 of 14 runs evicted. In the one that was traced, all three lenders were suspect, and the first eviction came
234 ms after the last became so. That is the rule in architecture.md: a writer waits 200 ms for a silent lender, and then gets its slot from the oldest local items.

**Wrong guess.** Slow readers and the number of workers only add load. On 20 CPUs, none of 4 runs evicted. With 2 workers and no reader, pauses of all lenders for 600 ms evicted 48 items in one of 2 runs, and pauses
of 120 ms none in 2.

**No fix was built.** The local pages are full, and no leased page can be written. So a write must wait, be refused, or evict. A longer wait makes default clients fail over and later read old values. A refused `set`
loses its value and removes the old one. A reservation does not change that, since its pages are leased too.

**Test.** `LaggingLenderTest.SuspicionOfAllLendersFor400MillisecondsEvictsNothing` is expected to fail.
