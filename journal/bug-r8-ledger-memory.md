# R8: `GET /v1/ledger` exceeded the memory budget

Found by an independent tester (a model).

**Symptom.** On a fragmented pool of 16 KiB pages, one request without a key raised the resident memory above the budget, and
delayed `/healthz` by more than a second.

**Cause.** The whole document was first built as a json value, at about 1 KB for each extent.

**Fix.** Each extent is formatted straight into the text, whose capacity is reserved.

A first attempt built a json value for one extent at a time, and let the text grow. It still exceeded the budget by 14 MiB, since
the text was copied as it doubled, and it took 1.3 s on a busy machine.

Each of the 64 connections could still hold one unsent response for 30 s: 60 of them raised a server to 184 MiB, against a budget of
167 MiB. Now a large response gets the status 503 while the unsent ones exceed 4 MiB and 0.5% of the pool. Closing the oldest reader
instead would have let two concurrent audits break each other.

The process test still failed now and then. Where the kernel took a whole response, the connection kept its string's capacity, and 51 such
connections held 38 MiB. It is now freed. The test no longer expects a 503, which depends on the kernel's buffers; `HttpServerTest` covers that.

**Tests.** `LedgerDocumentTest.NeedsLittleMoreMemoryThanItsText`, `test_small_pages.py::test_unread_ledger_responses_fit_the_memory_budget`

**What remains.** The tester's script peaks at 4,317 MiB, within its budget of 4,346 MiB. One response needs about 200 B for each
extent, and the metadata of its 16 KiB pages has already used most of the room (N56).
