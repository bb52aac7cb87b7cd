# B1: a failed reservation kept its pages, and a shortfall could pass

Found by an independent tester (a model). A reservation that exited with 1 kept the fleet's idle pages from a sale. Without `--wait`, one that could not be met exited with 0.

**Cause.** The command left a failed reservation in force by design. Its first poll also counted the tenant's own empty pages twice: as held, and in
its server's offer, which was not yet refreshed.

**Fix.** An impossible size is refused before anything is sent. After any other failure, the command restores each shard's earlier reservation.
Offers count only after 1.5 s, when they are newer than the reservation.

**Cost.** A partial reservation can no longer be had from the command. Fault tests that need one send it over HTTP.

**Tests.** `test_reserve_without_idle_memory_fails_and_is_withdrawn` and `test_reserve_fails_on_a_shortfall_and_keeps_the_earlier_reservation`.
