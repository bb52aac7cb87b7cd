# R8: `GET /v1/ledger` exceeded the memory budget

Found by an independent tester (a model).

**Symptom.** On a fragmented pool of 16 KiB pages, one request without a key raised the resident memory above the budget, and
delayed `/healthz` by more than a second.

**Cause.** The whole document was first built as a json value, at about 1 KB for each extent.

**Fix.** Each extent is formatted straight into the text, whose capacity is reserved.

A first attempt built a json value for one extent at a time, and let the text grow. It still exceeded the budget by 14 MiB, since
the text was copied as it doubled, and it took 1.3 s on a busy machine.

Each of the 64 connections can still hold one unsent response for 30 s. The README lists that.

**Test.** `LedgerDocumentTest.NeedsLittleMoreMemoryThanItsText`

**What remains.** Those unsent responses are outside the budget: 60 of them raised a server to 184 MiB, against a budget of 167 MiB.
`test_known_issues.py::test_unread_ledger_responses_fit_the_memory_budget` shows it, and is expected to fail.
In the tester's script, one response first stayed within the budget. Later fixes raised the server's memory before the request by 18 MiB, and the
peak is now 4,356 MiB against 4,346. `/healthz` took 0.2 s.
