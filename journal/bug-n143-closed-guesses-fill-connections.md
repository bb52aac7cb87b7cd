# n143: throttled logins of closed connections filled `max_connections`

Found by a tester (a model). With `max_connections = 1024`, one client connected, sent a new wrong password and closed, 1,000 times a second. 43% of another user's logins were refused.

**Cause.** A throttled login waited for up to 2 s, also after its connection's close.

**Fix.** Such a connection is closed at the next attempt, within 100 ms, whether the password is right or not. One with further requests still waits, so that its writes are not lost.

**Test.** `PasswordGuessTest.ClosedConnectionWaitsOnlyIf*`, which fails without the fix.
