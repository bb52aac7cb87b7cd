# T103: handshakes at a starved lender never ended

Found as a failure of `test_full_link_sheds_reads_and_loses_no_page[14]` with ASan on a loaded machine: see [the first analysis](handshake-overload.md). This file covers that failure only.
The other three of T103 are open, and have not recurred: 90 s without a reply under TSan, a hang of L13's script, and one upgrade with 24,377 failed gets.

**Cause, from a trace of every handshake.** A new connection whose handshake outlasts the read timeout makes the lender suspect. Each suspicion started up to five probes, each with a key exchange,
and a probe whose reply was late was replaced by a new one. The end of a suspicion then closed the connections that were still in their handshake. So slow handshakes caused more handshakes.
In the worst 6 s, 69 of 80 probes timed out.

**Fix.**

- A lender gets one probe handshake at a time. A second needs a sign of a lost segment: a retransmission, or twice the usual duration while mutations wait ([n136](bug-n136-stalled-handshake-blocks-probes.md)).
- A probe whose reply is late repeats its read on the same connection, and a connection that only awaits its handshake is kept.
- A server does one key exchange in each turn of its control loop, the newest first, and none for a peer that has left.
- Page connections need [no key exchange](bug-l110-reconnection-outlasts-the-wait.md).

Measured on real processes with ASan and P-384: the test's 15 servers, proxy and clients on one CPU of a busy machine, for about 45 s.

| Build | Borrowers of 14 that stayed under 200 remote hits |
| --- | --- |
| e18035b3 with the fixes of L104 to L106 | 14, 14 |
| Newest first, and no redundant probe after 200 ms | 13, 11, 4 |
| One probe handshake at a time, and connections kept | 0, after 50 s |
| Also no key exchange for page connections | 0, 0, 0, 0, after 33 to 38 s |

**A wrong guess.** I expected the lender's order alone to end the stall. But the borrowers and the proxy were as busy with handshakes as the lender.

**Tests.** `PeerListenerTest.*` and `LenderMonitorTest.LenderGetsOneHandshakeAtATimeAfterAPartition`. The test that failed is unchanged.
