# N78: a reload that cost a borrower its items reported plain success

Found by an independent tester (a model).

**Symptom.** A reload shrank a lender while nothing else was idle. Its borrower lost 12,064 of 25,165 carts, and the command said
only that the file was in force.

**Cause.** `memtide reload` returned before the notice ended, and did not ask the borrowers.

**Fix.** It waits for the recalled pages, and reports the borrowers' losses as `recall` does. It still exits with 0, since 1 means
that the file was rejected. The dry run makes no forecast, and the evictions of the server's own tenants are not counted, since
they cannot be told from ordinary ones.

**Test.** `test_controls.py::test_reload_that_takes_back_lent_pages_reports_the_lost_items`

With the fix undone, the test fails.
