# Check of in-place writes, format version 2 and suspended demotion

A model that had written none of the code reviewed the changes from dccc26fa to 93008d97, except moves and forwarding. Each experiment ran once, on real processes on a loaded machine, unless it says otherwise.

## Findings

| Finding | Evidence | Now |
| --- | --- | --- |
| A move between two upgraded servers lost the tenant's items at a lender of dccc26fa, which ignores the claim | 1,906 of 4,000 items were left after a pause of 5 s. The command reported success, and `audit` a leak. | The tracker protocol is version 2, and a lender of version 1 makes the source refuse the move. After that lender's upgrade, all 4,000 moved in 86 ms. |
| Suspended demotion evicted items that fit. Growth prolongs an overflow, also growth into new leased pages, and each eviction then prolonged it further. | In virtual time, 10 s after its last eviction, a tenant lost 4,806 of 10,000 carts | A tenant with free leased pages and no eviction within 1 s counts as not overflowing, for shedding and the suspension. It loses none. The demo's reads are 0.115 of static memcached's, as before. |
| A TLS loader that waits for its link still prevents an upgrade | Refused after 20 attempts; the old program kept serving | A known issue. OpenSSL cannot export the connection, so its registered writes cannot be saved. |
| The manual said that an upgrade can always go back | dccc26fa refuses version 2, names both versions, and the server keeps its items | The manual and the changelog say so |

A tenant that is still evicting when it gets new pages leaves them unused until its shedding ends. Exempting every tenant with free leased pages would avoid that, but a starved borrower, for which the
suspension exists, probably has such pages too. Neither that nor the fix was measured on starved machines.

## What held

| Experiment | Result |
| --- | --- |
| Two writers overwrite 22 keys of 8 to 40,000 bytes, with the version in the value and the flags, and alternating TTLs. Four readers use `gets`, `mg`, the binary protocol, `metadump`, and multi-gets of 600 keys that they read late. Compressible filler, leased pages, 4 workers and 10 upgrades. | 4.7 million sets and 1.2 million hits: no miss, no torn or old value, no wrong TTL, and no CAS token with two values. All 489,350 increments counted. |
| A server of dccc26fa that lends and borrows is upgraded under a checked history, and then the rest of its fleet | No lost item, reply or lease, and an exact audit in each mixed fleet. An old server refuses a move as its source or destination; as the destination, it only closes the connection. It logs a refused handshake for each placement query. |
| Five upgrades, and three that the validation refuses, beside three loaders with up to 16,000 registered writes | Each of 17,154 keys had the later of its two values, and each `incr` and `append` ran once, in order |
| A tenant of 16 MiB that has grown to 4.7 GiB, with about 70,000 segments | Items with a TTL of 2 s were gone after 1.8 to 2.2 s, in three trials. A flush freed all bytes in 0.15 s, and the refill evicted nothing. |

By reading only:

- Clients append only to client segments, only overflow segments are sealed with a nonce, and the cleaner freezes each copy first. So no nonce gets a second plaintext.
- `append`, `prepend`, `touch` and `md I` freeze the record under the key's lock before they use it. A flush closes all heads before any item becomes absent, so no overwrite follows it in a flushed segment.
- On arm64, the lock orders an overwrite before the freeze, which is a release store. A reader loads that byte with acquire before any mutable field. The test for a sealed segment and the entry into a read section are sequentially consistent.
