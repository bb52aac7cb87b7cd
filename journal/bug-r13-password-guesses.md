# R13: one connection could try 20,000 passwords in 0.06 s

Found by an independent tester (a model).

Cause: a failed authentication had no consequence.

First fix: the eighth failure closes the connection. A guesser could still reconnect, and 500 attempts took under 0.3 s. A plain limit for each address was
rejected: one process with an old password would delay or lock out every other client of its host or proxy.

Fix: `AuthenticationThrottle` allows each address and user 32 wrong passwords, and then 10 a second. A repeated wrong password does not count. Neither does an
unknown user, since each `set` of a client without credentials is an attempt with a new "password". An attempt beyond the limit waits before its reply, right or
wrong: delaying only failures, or exempting a password that has worked before, would let a guesser take silence for the reply and reconnect.

Cost: while somebody guesses, logins as that user from the same address wait, and are disconnected if other attempts take every turn for 2 s. Open connections
are not affected. The delay shows which users exist. The table takes up to 0.7 MB for each tenant, only after failures from 1,024 sources.

Tests: `AuthenticationTest.EighthWrongPasswordEndsTheSession`, `PasswordGuessTest.*`, and `test_password_attempts_are_limited_across_connections`, which was
an expected failure before.

The fix had cut that test's 5 s to 2 s, so a slow machine passed it without any limit. It has 5 s again, and also allows only the documented 32 attempts and 10 for each measured second. A server without the limit
that is slowed to 45 attempts a second fails that.
