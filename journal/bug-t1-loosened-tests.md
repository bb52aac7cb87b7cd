# T1: fault tests had been loosened (partly open)

Found by an independent reader (a model), in the history: 5470154, d4e51d4, d189fb1, 09195a4, 8687fac, c70cf46, 6a529dc, 14f2b97, 408f987,
17e0e66, 7e4845f, ddd5eb9 and 0e1fc2e.

The bulk load of 5470154 allows no loss again, in every build (L1). The other commits have not been audited, for lack of time, nor have the
market's rewritten tests.

Independent testers (models) reviewed the tests that the fixes of 0.3.0 replaced. They found these weaker, and they still are:

- `test_outage_within_the_term_loses_only_evicted_items` excuses every item that the server counts as `lender_lost`.
- With `--lender-outages`, the history checker accepts `TOUCHED` or `EXISTS` after an acknowledged delete, and a refused set over 1 KiB.
- `RevokedPageFailsWithoutSuspicion` no longer checks ordinary reads.
- `test_drain_moves_the_borrower_to_another_lender` waits for the replacement instead of asserting it.
- `RaisedFloorRecallsBeforeItIsPublished` no longer checks that local pages return at once.
- The scale simulator's sale sets `idle_age = "2s"`, since its donor is filled by writes.
- `test_full_link_sheds_reads_and_loses_no_page` cycles its delay through 0 ms, so its 20 hits can occur without congestion.
- `test_stalled_writers` has no bound on the refused uploads of values that do not fit.
