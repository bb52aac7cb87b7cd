# B2: the metadata of large borrowed values is outside the memory budget (open)

Found by an independent tester (a model): 268 MiB against a budget of 219, with 450,000 values of 9 KB in 4 GiB of leased pages.

**Cause.** Each chain has its key, fields and chunk list on the heap, about 200 bytes plus the key, whichever tier holds its value.
That grows with the borrowed memory, and the budget grows only with the local pool.

**Fixed in part.** The metadata no longer exceeds a limit of the machine, a cgroup or `ulimit`: see N68.

**Open.** Where the limits leave memory spare, it is used, so the server exceeds the documented sum. Applying N68's bound without the spare memory would
hold the sum, but evict most of the tester's items although their pages are leased. So would a chain table in the tenant's pages: those items need 135 MB,
and the tenant has 128 MiB. A fix that loses nothing has to move the key and the chunk list into the value's first chunk, which changes every lookup of a chain.
It was not built. With pages of 16 KiB, the chains of a tenant's own size can also exceed the 2%.

**Test, expected to fail.** `tests/server/memory/test_chain_memory.py`.
