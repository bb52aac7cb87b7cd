# C1: a valid pipeline crashed the server

Found by an independent tester (a model): 4,095 `touch` commands, the first on a borrowed item, and then a `cas` line whose
value came later ended the process with SIGSEGV.

Cause: operations point into the batch's vectors of options and of decoded base64 keys, which were reserved for one element per
request. The read-ahead for remote items decodes an incomplete last request twice, so the vectors grew and moved.

Fix: both are deques, whose elements never move, so no count has to be right. A search of `src` for pointers to elements of growing
containers (`reserve`, `&x.emplace_back()`, `&x[i]`) found no other that outlives a growth. No cost was measured.

Tests: `RequestBatchTest.*`. Without the fix they read freed memory, which ASan always reports.
