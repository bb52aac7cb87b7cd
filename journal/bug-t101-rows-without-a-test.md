# T101: known issues without a test, and marks that could not fail

**Found by** an independent reviewer (a model), by reading the known issues. Nine rows had no test, and some deterministic expected failures were not strict, so a fix would have gone unnoticed.

| Row | Now |
| --- | --- |
| Five about placement, forwarding, handshakes and replicas | Removed, or given a test, with their own fixes |
| A lender crashes while its borrower is overwritten, on starved CPUs | Removed as a case of [L101](bug-l101-silent-lender-stops-compaction.md). Three fleets of that tester's scenario shared one CPU with four busy loops: each lost carts at e18035b3, and none at 605cd0b8. The row's original workload is unknown. |
| A rack's loss under load, a tenant of 96 GiB, and an upgrade with 400,000 chains | They need many machines or gigabytes, and keep their benchmark or measurement |

`test_loop_that_almost_fits_*` is strict. So is `test_a_tls_loader_that_waits_*`, which accepted any failed assertion, also of its set-up. It now accepts only the refusal for delayed writes.
