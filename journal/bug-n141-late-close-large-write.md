# n141: a large set behind a lender's wait still overwrote its retry

Found by a tester (a model). A `set` of 200 KB, or a small one behind 300 KB of others, waited behind a `touch` at a paused lender. Its client retried, and closed after the wait. The old value won in 8 of 8 rounds.

**Cause.** The doubt of bug-w6-abandoned-write-position.md read the wait budget. That is renewed whenever the socket is empty for a moment, and 50 ms after the wait, while the receive window still holds requests back.

**Fix.** The session keeps the poll at the end of the wait, and doubts the writes that are dated up to it. The tester's script gives 0 of 8 for both shapes.

**Cost.** A client that sends its next large batch right after the replies inherits the date. So the doubt ends once the input has ended between two requests three times. Until then, a key that another connection has written since that date misses.

**Open.** A held-back pipeline whose packets end with a request three times can still bring back an old value. Without that limit, a healthy client could lose its shared keys in up to 16 MiB of batches.
The doubt also covers no `add` or `ms MA N`: behind its connection's own `delete` or expired `set`, such a command stores its old value (2 of 2 rounds). No fix was tried.

**Tests.** `WriteBehindALenderTest.OvertakenValueThatArrivesInParts*` and `OvertakenValueInAHeldBackPipeline*` failed without the fix. `OvertakenValueIsNeverServedAfterThreePauses*` and `OvertakenAdd*` are expected to fail.
