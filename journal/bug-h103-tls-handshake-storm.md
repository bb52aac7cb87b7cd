# H103: TLS clients never got back in after an upgrade

Found by an independent tester (a model). An upgrade closes TLS connections. Of 1,000 clients with a timeout of 1 s, over half never completed a handshake again.

**Cause.** Handshakes started in the order of their arrival, also for clients that had left. Once the queue was a second long, each one started as its client gave up.

**Fix.** The newest starts first, and a ClientHello whose connection has closed is dropped. Neither applies once a handshake has started, because its client may then have sent a write.
Dropping alone would not do: the oldest client that is still there is the next to time out.

Input that is no ClientHello is still read after a close, since its refusal is cheap and its log line tells an operator about a client without TLS.

**Result.** With P-384 on two CPUs, all 1,000 clients were served 5 s after the upgrade, at the first sample.

**Cost.** In an overload, a client without a timeout can wait for the whole 10 s, while later ones are served.

**Tests.** `test_client_that_has_left_gets_no_handshake` and `test_newest_handshake_of_a_backlog_starts_first`.
