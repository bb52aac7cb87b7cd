# n102: one packet that ended with a request ended a stalled backlog's date

Found by a tester (a model). A abandoned 200 KB of short requests and a `set` at a paused server. At a round trip of 30 ms, the old value won in 18 of 18 trials.

**Cause.** After a stall, bytes kept the date only while a request was pending. The server reads nearly every packet by itself, and with requests of L bytes,
one in L packets ends with a request. On a tenant without writes, the missing polls had hidden this until n76's fix.

**Fix.** Within the second after a stall, a read that continues a pending request counts as a backlog, so the bytes of the next 8 round trips (1 to 20 ms)
keep the date too. The tester's script then gave 0 of 48, at 10 and 30 ms. Keeping the date for the whole second was rejected: a healthy client's
`set noreply` and close would then lose its key after any stall.

**Limit.** The date still ends if a request boundary coincides with a gap beyond that delay.

**Test.** `InputArrivalTest.OnlyTheRestOfARequestAfterAStallExtendsTheBacklog`.
