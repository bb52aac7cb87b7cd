# W111: a set that was pipelined behind a login replaced its retry

Found by an independent tester (a model), after a pause of 100 ms.

**Cause.** A connection registers nothing until it has logged in, and executed nothing in a round.

**Fix.** It executes its login in the round: at most four requests, so that a client without a password cannot prolong it. The reply waits for the next turn, since a reset
would discard the bytes that the client's kernel still holds. The script gives no old value in 30 pauses.

**Rejected.** Checking the password without executing the login. The amount that the server then reads would reveal a right guess, past the throttle.

**Limit.** For the same reason, a login that the throttle delays registers no write. That needs 32 wrong passwords for that user from that address.

**The same mistake elsewhere.** A write that waited for a round first had the replies before it sent. On a closed Unix socket that send fails, and the connection ended without the write.
Up to 16 KiB of replies now wait with it.

**Cost.** Such replies of a half-closed client are late by that wait.

**Tests.** The login variants of `test_retry_follows_its_abandoned_write`, and `test_unread_reply_does_not_drop_the_write_that_follows_it`.
