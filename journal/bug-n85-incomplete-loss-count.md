# N85: `drain --json` reported no loss for a borrower that cannot report any

Found by an independent tester (a model).

**Symptom.** A drain with too short a notice cost a borrower of release 0.2.0 over 14,000 items, and printed `"lost_items":0`.

**Cause.** Only the text said that the count covers the borrowers that report their losses.

**Fix.** The JSON of `drain`, `recall` and `reload` then has `is_loss_count_incomplete`. The exit code stays 0, since every drain
of a rolling upgrade from 0.2.0 would fail otherwise.

**Test.** `test_controls.py::test_recall_says_that_a_paused_borrower_is_missing_from_its_loss_count`

With the fix undone, the test fails.
