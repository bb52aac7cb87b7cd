# N9: a password file could lock its users out

**Found by** an independent tester (a model). A file with CR line ends, or one line of UTF-16, was accepted, and no password matched.

**Cause.** Lines ended only at LF, and any byte could be part of a password.

**Fix.** CR ends a line too, and a file with a null byte is rejected.

**Test.** `CredentialsTest.AnyLineEndSeparatesUsersAndUtf16IsRejected`.
