# L110: a lender's upgrade deleted its borrowers' counters

Found by an independent tester (a model), with 16 borrowers of 8 workers each. Thousands of `incr` commands used up their 200 ms and removed their items, although the upgrade paused for much less.

**Cause.** Each worker reconnected, and the lender's control thread did every key exchange. With P-384, one takes about 2 ms on each side, and there were over 140 besides the probes.

**Fix.** Page connections use the nonce handshake of forwarded connections, which takes a few MACs. A server of 0.4.0 closes such a connection, and the borrower then uses TLS.
The server picks the client's primary key, as TLS does, so that a rotation can remove the other.

| Option that was not built | Why |
| --- | --- |
| More threads for handshakes | The lender in that case has one CPU |
| A cheaper group | That overrides the host's OpenSSL policy |
| TLS 1.3 with the pre-shared key alone | OpenSSL 3.0 uses that mode only if the two sides have no group in common |
| Handing the connections over at an upgrade | It helps neither after a partition nor at the first reads |

**Result.** Five upgrades with pauses of 35 to 135 ms lost no counter in 17,877 increments, and no get missed (one run).

**Cost.** Page connections lose forward secrecy: whoever records them and later gets the cluster key can read the page numbers, offsets and lengths of their requests. Items stay sealed under the borrower's own key.
While a fleet is being upgraded, each page connection to a lender of 0.4.0 takes two more round trips, and that lender logs a refusal.

**Tests.** `PeerConnectorTest.*` and `NonceHandshakeTest.PrefersThePrimaryKeyOfTheClient`. The fault proxy derives the same keys, so the fault suite uses the new handshake.
