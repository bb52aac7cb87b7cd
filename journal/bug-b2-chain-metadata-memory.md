# B2: the metadata of large borrowed values is outside the memory budget (open)

Found by an independent tester (a model): 268 MiB against a budget of 219, with 450,000 values of 9 KB in 4 GiB of leased pages.

**Cause.** Each chain has its key, fields and chunk list on the heap, about 200 bytes plus the key, whichever tier holds its value.
That grows with the borrowed memory, and the budget grows only with the local pool.

**Not fixed.** Two designs were considered, and neither was built. Limiting `max_remote` to what the budget's 2% can describe would let
a tenant of such values borrow less than its own size. The right fix puts the chain table into the tenant's pages, as the index is,
with eviction when it grows. There was no time for that.

**Test, expected to fail.** `tests/server/test_chain_memory.py`.
