# Membership and offers

## Problem

1,000 servers must join within 10 s through a few seeds, with bounded traffic for each server, in datagrams of 1,350
bytes. The member table is about 80 KB, or 60 datagrams. Borrowers also need recent offers, including when only 5% of the
servers have idle memory.

## Membership

Only the last option was built. The other figures are estimates.

| Option | Cost |
| --- | --- |
| Rumors piggybacked on probes, as in SWIM | At 16 records in a datagram, 1,000 simultaneous joins need a separate full transfer |
| Full push-pull in each round | Up to 128 datagrams in each exchange, or 640,000 a second in the fleet while joining |
| Bucket digests, then record hashes, then the missing records | A record reaches each server about once. Agreement costs 128 bytes in each probe. |

Simulated times, from one run each:

| Event | Time until every `member_count` is right |
| --- | --- |
| 100, 200 and 1,000 servers start at once | 0.9, 1.0 and 2.2 s |
| 33 of 100 die | 13.9 s |
| 200 split in halves | 15.7 s |
| Those halves merge | 1.7 s |
| 6 servers merge after 1 h, with no seed | 0.9 s |

Removal is slow on purpose. Leases do not depend on it, and a false removal costs offers. With 15% loss and a server that
pauses for 3 s in every 10, no member of 50 was removed in 60 s. Probes count attempts instead of time, so a paused server
suspects nobody when it resumes. There are no indirect probes: five direct attempts and refutation were enough.

Former members are kept and probed instead of being deleted after a timeout. That is what merges a long partition when the
seeds are dead. Digests cover only live records, so servers need not agree on which former members they keep.

## Offers

Putting supply in the member records would change 1,000 records continuously, and defeat the digests. Each server instead
keeps the 32 freshest offers and merges them with its peer's in each exchange, as in Newscast. Offers of idle pages have
priority for 24 of the entries, so the few idle servers are not displaced by the many that lend only at a price.

**Wrong guess.** I expected a newer offer with no idle pages to replace the old one as it spread. It competed with 190
fresher ordinary offers for the other entries and died out, while the stale idle offer kept its priority. Five seconds
after 10 of 200 servers ran out, the servers that I inspected still listed 4 to 9 of them as idle. An entry that replaces
an idle offer now ranks above ordinary ones until that offer would have expired, and the count is 0 on every server.
