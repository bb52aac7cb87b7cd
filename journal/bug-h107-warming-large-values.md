# H107: warming large values exceeded the memory budget

Found by an independent tester (a model). Six tenants read values of 63 MiB through, under a `ulimit -v` that the server had accepted. It ended with `std::bad_alloc`.

**Cause.** The parser collected each value on the heap, outside every budget.

**Fix.** It passes a value on in pieces of 64 KiB, which go to the cache's log as those of a client's upload do. The pieces carry the number of their fetch, so those of an interrupted value join no other.
Counting `max_value_size` in the budget was rejected: it would refuse a reload under a limit that the tenant otherwise fits.

**Cost.** One task on a worker for each 64 KiB.

**Tests.** `test_large_value_needs_no_buffer_of_its_size_*`, `WarmerTest.ValueOfSeveralPieces*`, `PiecesOfAnInterruptedValue*`.
