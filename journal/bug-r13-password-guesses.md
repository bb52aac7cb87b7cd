# R13: one connection could try 20,000 passwords in 0.06 s

Found by an independent tester (a model).

Cause: a failed authentication had no consequence.

Fix: the eighth failure closes the connection. A guesser can still reconnect. A limit for each address was rejected: one process with an old
password would delay or lock out every other client of its host or proxy. `allow` and a random password remain the protection.

Test: `AuthenticationTest.EighthWrongPasswordEndsTheSession`.

What remains: nothing limits the attempts across reconnections, and 500 took under 0.3 s.
`test_known_issues.py::test_password_attempts_are_limited_across_connections` shows it, and is expected to fail.
