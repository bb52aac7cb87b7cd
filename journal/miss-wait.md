# Waiting for another client's fill

Problem: with plain `get`, every client of an expiring key reads the database. 500 pymemcache clients in threads, with a
PostgreSQL 15 query of 0.1 s as the fill, made 243, 312 and 370 queries. With `miss_wait = "1s"` they made 1 in each of three runs.

The hard part is never to wait in vain, since a waiting get holds up its connection.

| Question | Rejected | Kept |
| --- | --- | --- |
| Multi-gets or proxies that wait for each other | No waits for a connection that owes a fill: a multi-get with one private missing key would never be protected. No waits for a filler that is itself waiting: one unlucky filler releases the whole stampede. | Follow the chain of fillers, and miss only on a real cycle. |
| "A command waits once" | One wakeup: `get a b` wakes at the store of `a`, and all 500 miss `b`. | One deadline for the requests of one read, and one wait for each key. |
| Keys that nobody fills | Mark a key after any unfilled miss: one probe of a key would leave its later stampede unprotected. | Mark it only when a wait has timed out. |
| The filler disconnects | Wake everybody: a stampede. Hand over each time: clients with one connection for each command would all read in turn. | Hand over once. |
| Where the wait is decided | After the miss: statistics and the miss ratio curve would count 500 misses that are no database reads. | `CacheAccess::would_miss`, a second lookup that only tenants with `miss_wait` pay for. |

The rejected options were reasoned through, not built. `MissWaitTest` has a case for each.
