# N68: the metadata of borrowed pages aborted a server under a memory limit

Found by an independent tester (a model). A tenant of 512 MiB with pages of 16 KiB, under a `ulimit -v` that the server had accepted, ended with
`std::bad_alloc` at 6.3 GiB of borrowed memory.

**Cause.** Each borrowed page, remote segment and chain has metadata on the heap. The check of the limits counted only the local pool, and nothing
limited a loan by the memory that was left.

**Fix.** `BorrowedMetadata` charges it to an allowance of the tenant, and then to half of the server's spare memory, and lowers
`CacheUsage::max_remote_pages` to match. Reserved pages are borrowed before their items are known, so chains beyond the bound are evicted, by sampling.
The first version exempted all chains within the tenant's own size, but the tester had also aborted a lone tenant of 2 GiB with those, in pages of 16 KiB. Only
what default pages can need is exempt now.

**Rejected.** Only the spare memory: a tight limit has none, since `max_buffered` takes it, and would end all borrowing. A fixed part of it for each tenant:
one borrower among 50 tenants would get a fiftieth. The worst case of chains for each page: 44% with pages of 16 KiB, also for tenants without a chain.

**Cost.** Under a tight limit a tenant borrows less, and one with small pages holds fewer large values. The sizes are estimates, and the allowance overlaps the buffers' memory.
N88, N89 and N123 correct the budget, the reload's check and simultaneous requests.

**Tests.** `BorrowedMetadataTest`, `test_borrowing_stays_within_an_accepted_memory_limit`.
