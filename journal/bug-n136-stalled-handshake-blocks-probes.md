# n136: a lost segment of a handshake made a lossy lender silent

A lead of an independent tester (a model). With 10% packet loss each way between two servers, `incr` deleted 912 of 59,358 borrowed
counters. With 5% it deleted none.

**Cause.** There were two, and together they turned one lost segment into an outage of over 200 ms, in which every `incr` invalidates its key at once.

- No probe started while another was connected, even if that one was stalled in its handshake.
- `TCP_RTO_MIN_US` was set after `connect` and `accept`. TCP had by then computed a timeout from the default minimum of 200 ms, and
  lowers it only over several round trips.

**Fix.** Up to four probes of a suspicion start beside a connected one. The option is set before `connect`, and on the listening socket.

| Version | Deleted in 20 s with 8 clients, two runs on a busy machine |
| --- | --- |
| Before | 5,195 of 60,947; 5,422 of 64,727 |
| More probes | 20 of 53,914; 8 of 60,039 |
| More probes, and the early option | 8 of 61,067; 16 of 58,313 |

These runs show no gain from the option on top of the probes. It stays because the workers' connections have the same handshake and no redundancy.
The remaining deletions are [n137](bug-n137-lost-syn-of-a-read.md).

**Cost.** A paused or slow lender gets up to four more connections from each borrower for each suspicion. The number is fixed, so that a long
pause does not fill the accept queue faster, which would look like a firewall ([n113](bug-n113-descriptor-shortage-ends-lease.md)).

**Tests.** `LenderMonitorTest.StalledHandshakeDoesNotDelayFurtherProbes` and `RetransmissionTimeoutTest.*`, which fail without the fix.
