# n178: behind a lender's wait, a Nagle client's abandoned sets overwrote their retries

Found by a tester (a model), as a regression of an unreleased fix of n148. A client without `TCP_NODELAY` sent a `set` every 5 ms behind a `touch` at a paused lender, retried them, and closed after the wait. Old values won in 10 of 10 rounds.

**Cause.** That fix dated each request by its arrival in the socket. A waiting session sends no reply, so its acknowledgements are delayed, and the client's kernel holds the last sets until after their retry.

**Fix.** It is undone: requests that wait in one socket share the date of the first.

**Rejected.** Acknowledging at each poll. The held bytes would still arrive a round trip later, and the retry can be faster.

**Cost.** The miss of bug-n148-open-set-expires-without-race.md is back.

**Test.** `test_writes_that_nagle_holds_back_do_not_overwrite_their_retries`, which failed without the fix.
