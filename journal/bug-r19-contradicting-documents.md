# R19: the documents contradicted one another

**Found by** an independent tester (a model). guarantees.md said that reloads resize tenants "down to 4 pages", and a tenant of 128 pages
was refused that size. Each case was settled in the documents, since another document already described the code.

| Subject | Settled as |
| --- | --- |
| The smallest size | The range in configuration.md. A tenant's segments and index keep the geometry of its first size, and 4 pages would hold too few of them. The rejection names the smallest size. |
| How much a tenant can borrow | The index is one limit, beside `max_remote` and the limits of a lease. |
| `read_timeout` below 50 ms | It shortens the read deadline and the suspicion of a lender, but not the limits of flow control. |
| Hostile lenders | Forged or replayed records are misses. Holders of the cluster key are trusted to follow the lease protocol. |

**Test.** `test_shrinking_below_the_empty_index_is_rejected` covers the smallest size. The code has not changed.
