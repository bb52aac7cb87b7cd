# n130: a command that had begun outlived a reload that added passwords

Found by a tester (a model). A client within an unread multi-get read a value that was stored 3 s after the reload, and one within a large `set` overwrote another.

**Cause.** Such a command is decoded in parts, under the settings of its start, and a reload closed only connections that had a credential.

**Fix.** It also closes unauthenticated connections that are within either command.

**Test.** `AuthenticationTest.NewPasswordsRevokeOnlyASessionWithinACommand`, which failed without the fix.
