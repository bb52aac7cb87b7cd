# W118: three old values that only the manual admitted

Listed by an independent reviewer (a model). bug-w118-writes-before-the-cutover.md has the cases of warming.

## Two connections that both close in a pause

The kernel dated each write by its close, so a retry that closed first lost, unless both had waited 50 ms. `TCP_INFO` dates the last data instead, and on a Unix socket the first byte counts.
The `after_retry` cases of `test_retry_follows_its_abandoned_write` cover it. What remains is in bug-n241-open-write-and-closed-retry.md.

## A TLS client's `noreply` delete after an upgrade or a move

An independent tester (a model) showed it with default pymemcache, which then read the deleted value.

**Cause.** The hold closed the connection in order, and the first send after an orderly close succeeds.

**Fix.** It is reset, so that send fails, and the client knows. The tester's script, changed to repeat a delete that raises an error, reads a miss. 0.4.0 raises none.

**Limit.** A request that crosses the reset on the network is still lost, as in a crash, and so is the next one of a client whose replies were unsent. Only a handover of the TLS state
could prevent that, and OpenSSL has none.

**Cost.** A last reply whose packet is lost is not retransmitted.

**Test.** `test_noreply_delete_on_a_closed_tls_connection_fails`.

## A write beyond the read-ahead (open)

The server does not know the keys of bytes that it has no memory to read or to register. So it can order them only by making every write wait.

**Failed attempt.** A closed connection that did not fit the table registered one entry for all keys. The test below then passed. But beside four loaders that half-close, on a link of 100 Mbit/s,
another client's slowest `set` of an unrelated key took 782, 942 and 1,027 ms, against 61, 76 and 89 (real processes, alternating). That breaks the bound on such waits with no fault,
and makes clients fail over, which gives old values in plain use. It also covers no open connection, and no close that the window holds back.

**Not tried.** Recording the keys that others write meanwhile, and skipping those sets. That is the write history of 0.3.0 again, and it has a limit of memory too.

**Test.** `test_retry_follows_a_write_beyond_the_read_ahead` is expected to fail.
