# L109: a partition of 4 s cost most remote items

Found by an independent tester (a model), with 20 borrowers and 8 lenders on two CPUs that were 80% idle. The leases expired after the partition had healed.

**Cause, from a trace of every handshake.** At the healing, the SYNs of up to eight probes for each of the 160 pairs of servers were answered together. About 1,800 probe handshakes followed in 6 s.
The 160 control connections needed one each within 3 s, and 210 of their attempts timed out.

**Fix.** [One probe handshake at a time](bug-t103-handshakes-at-a-starved-lender.md), and [no key exchange for page connections](bug-l110-reconnection-outlasts-the-wait.md). Measured on real processes with P-384, one run each:

| Build | Borrowers of 20 that lost items | CPUs used in the 2.5 s after the healing; in the next 4 s |
| --- | --- | --- |
| The lender answers the newest handshake first | 20 | 1.97; 1.94 |
| One probe handshake at a time | 5 | 1.97; 1.74 |
| No key exchange for page connections | 0 | 1.27; 0.47 |

With the second row, each worker's new connection was still slow enough to start another suspicion.

**Tests.** `LenderGetsOneHandshakeAtATimeAfterAPartition` and `PeerConnectorTest.*`.
