# n240: an abandoned set superseded its own retry

Found by a developer (a model), with the test for W110. With no fault, on busy CPUs, a client sent `set` and closed, and another then sent `set` and half-closed.
In 0.4.0 the first value won in 7 to 36 of 500 trials over TCP.

**Cause.** A round reaches each worker as a task. The retry had registered, while the other worker still gave the abandoned write a turn. Being unregistered, that counted as the later one, and superseded the retry.

**Fix.** An unregistered set supersedes only one that arrived before it. Otherwise it waits, and its registration wakes it. Then 0 of 3,000 trials on each transport.

**Wrong guess.** That a read had overtaken the event of its bytes, and got an old time. That is possible, and such a read now gets the present time, but 71 of 72 runs still failed.

**Cost.** Such a set waits for the round, or for 5 ms.

**Tests.** `PendingWritesTest.SetThatItsRoundHasNotReachedSupersedesNoRetry`, `test_consecutive_unix_clients_keep_the_last_value`.
