# n141: a large set behind a lender's wait still overwrote its retry

Found by a tester (a model). A `set` of 200 KB, or a small one behind 300 KB of others, waited behind a `touch` at a paused lender. Its client retried, and closed after the wait. The old value won in 8 of 8 rounds.

**Cause.** The doubt of bug-w6-abandoned-write-position.md read the wait budget. That is renewed whenever the socket is empty for a moment, and 50 ms after the wait, while the receive window still holds requests back.

**Fix.** The session keeps the poll at the end of the wait, and doubts the writes that are dated up to it. The tester's script gives 0 of 8 for both shapes.

**Failed attempt.** The doubt first ended once the input had ended between two requests three times, to spare a client that sends its next large batch right after the replies. On a link of 30 Mbit/s, the packets of 10,000
or 20,000 short sets do that too, and the old value won in 8 of 12 rounds. Without that limit it won in 2 of 12, presumably where a packet came later than the backlog delay, which docs/guarantees.md lists.
Replies do not tell the two clients apart: a reply also carries the window update that releases held-back bytes.

**Cost.** A healthy client that had a backlog during the wait, and goes on with batches of 32 KiB without a gap of 8 round trips, keeps the date for up to 16 MiB. Until then, a key that another connection has written
since that date misses: see bug-n148-open-set-expires-without-race.md.

**Limit.** Only a read that has timed out counts as a wait. With a `read_timeout` above 50 ms, a shorter delay of the lender causes no doubt: see bug-n179-late-close-unmarked-wait.md.

**Tests.** `WriteBehindALenderTest.OvertakenValueThatArrivesInParts*`, `OvertakenValueInAHeldBackPipeline*` and `OvertakenValueIsNeverServedAfterPauses*` failed without their fixes.

## `add` and `ms MA N` (open)

Behind its connection's own `delete` or expired `set`, or another's `delete`, such a command finds no item, and stores its old value in the place of the retry's.

**Failed attempts.**

- Answering `NOT_STORED` to every overtaken `add`. After the connection's own `DELETED`, or another's `delete` that found nothing, no order explains that reply to a client that still waits.
- Storing the item as expired: for an `ms MA N` always, for an `add` after its own connection's removal of the key. It gave a lock two owners, and was undone: see bug-n177-lock-has-two-owners.md.

**No server can fix it.** A's `add k` waits, B's `delete k` is answered, and A is open when the `add` runs. If A has timed out and closes later, the value is older than the delete. If A waits for a lock that B has
released, the bytes and times are the same up to the reply. `NOT_STORED` is then wrong, and an expired item gives the lock two owners. So the `add` is stored. On a proxy's connection, the same holds for its own `delete`.

**Tests.** `OvertakenAddDoesNotRestore*`, `OvertakenValueBehindItsOwnRemoval*` and `OvertakenVivifyingAppend*` are expected to fail.
