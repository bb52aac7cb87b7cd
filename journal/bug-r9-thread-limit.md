# R9: a thread limit ended a running server

**Found by** an independent tester (a model). At a thread limit, the first loan aborted the lender, and so did a reload that removed tenants.

**Cause.** Threads started on first use, and nothing caught the failure.

**Fix.** The page threads and the first maintenance thread start with the server. Removed tenants stop on one thread, which a reload
starts before it changes anything. Further maintenance threads, the populating of pages and name lookups log `thread_not_started` and
go on without.

**Cost.** An idle server with one worker has two more threads and six more descriptors. Removed tenants stop one after another.

**Tests.** `test_lends_without_a_new_thread`, `test_reloads_without_a_new_thread`.
