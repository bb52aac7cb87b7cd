# H101: an old address collapsed for as long as the load lasted

Found by an independent tester (a model). After one pause of 2 s with 200 clients, or a plain move with 3,000, no request succeeded 30 s later.

**Cause.** Each connection cost a TLS handshake between the servers, also a closed one, and all requests waited for the closed ones. Clients timed out and reconnected faster than that.

**Fix.** The [admission](forwarding-admission.md) needs no key exchange, and 64 run at once, those with requests first. Closed connections that arrived together are [delivered together](bug-w109-old-address-order.md).
The spare connections that a move opened in advance are gone.

**Cost.** No forward secrecy for the admission. Both of the tester's scripts go from 0% to 100%. A move with 500 connections takes 0.15 s instead of 3.4 s.
A move to a server of 0.4.0 has its handshakes in the pause again.

**Test.** `test_old_address_recovers_from_a_pause_*`. With 0.4.0 it fails only where a handshake takes milliseconds.
