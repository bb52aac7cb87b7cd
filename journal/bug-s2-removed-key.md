# S2: a removed key still served page operations

**Found by** an independent tester (a model). After the documented rotation, page connections that the old key had authenticated stayed in use.

**Cause.** Only control connections and datagrams checked their key again.

**Fix.** A change of the keys notifies every page connection. The lender resets those of a removed key, also idle ones. That alone would
make each rotation an outage, so a borrower reconnects as soon as its first key has changed and the connection has no unanswered request.
Control connections reconnect then too: before, step 3 dropped their next message, which could be a request for pages (N27).

**Cost.** One handshake for each connection in step 2. A connection that is never idle until step 3, or whose borrower runs the previous
release, is reset and fails its pending reads.

**Tests.** `KeyRotationTest.*`.
