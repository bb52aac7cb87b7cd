# Peer handshakes on a starved lender

`test_full_link_sheds_reads_and_loses_no_page[14]` failed once with ASan, at a load of about 80 on 24 CPUs: for 13 minutes, some borrower had no 200 remote hits.
At a load of 250, its setup stalled in 5 of 12 runs. The stalled borrowers had leases, but their sampled reads took 2.0 s, which is the connection timeout. Others had thousands of hits meanwhile.

The probable cause is that a lender answers handshakes in the order of their arrival, on its control thread, and a borrower repeats one that has timed out. Once that queue is 2 s long, each is answered too late.
I did not trace the handshakes themselves.

Measured on real processes, with ASan and P-384: the test's 15 servers, its proxy and its clients, for 45 s.

| Build | CPUs | Borrowers of 14 that stayed under 200 remote hits |
| --- | --- | --- |
| dccc26fa | 1 | 9, 11, 14, 14 |
| adf246ad, which repeats a failed exchange of placements each second | 1 | 14, 14, 14, 14. Its proxy took twice the CPU. |
| The same, with a proxy that does not terminate TLS | 1 | 7, 10 |
| With a backoff of that exchange | 1 | 14, 14, with about as many leased pages as dccc26fa in the same series |
| The same | 2 | None, after 11 s |

- **Wrong guesses:** that the market deferred these borrowers' requests, and that only the proxy was overloaded.
- **Kept:** the backoff, which removes the added handshakes. The test is unchanged.
- **Open:** the stall itself. Answering the newest handshake first, or a random backoff of the borrowers, should end it. Neither was tried.
