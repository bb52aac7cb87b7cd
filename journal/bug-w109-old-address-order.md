# W109: an abandoned write replaced its retry at a moved tenant's old address

Found by an independent tester (a model). After a pause of either server or a partition, about half of the trials returned the abandoned value. Never without the move.

**Cause.** The forwarder ordered only the closes that it could see. The close of a large write sits behind a full window, and an open connection has none.
After a pause it sent all requests at once, so the home could not see which had waited. It also made every request wait for the execution of every closed connection ([H102](bug-h102-closed-connection-stalls.md)).

**Fix.** The forwarder keeps the order of delivery, and the home orders by key. `DeliveryQueue` releases requests in the order of their arrival. A request waits for:

| What | Until |
| --- | --- |
| A close that has arrived before it | The home closes too, or reports that its kernel has the bytes and the close |
| An earlier request that has waited 8 ms here: in a pause, for its admission or in this queue | The home reports that it has executed it, or has itself delayed it for 10 ms |
| An earlier request without an acknowledgment for 4 ms and two round trips | The same. A prompt report shows that only the acknowledgment was late. |
| The connections of a former home | They [have returned](bug-h102-closed-connection-stalls.md), or 1 s |

The reports come over one link. A query names connections and the kernel's byte counts, so it needs no protocol parser, works below TLS and survives upgrades.
A home of 0.4.0 has no link, and gets such requests 15 ms after the acknowledgment of the earlier one.

**Options.**

| Option | Why not |
| --- | --- |
| No ordering in the forwarder | An independent review (a model) measured old values in 32 of 48 trials |
| Wait 10 ms after each acknowledgment, and ask nothing | A descheduled worker defeats it, and the queue drains only if writes 20 ms apart race. It is the fallback for 0.4.0. |
| A TCP urgent byte as an in-band fence | A firewall that clears the flag would put the byte into a value. Not built. |
| Send arrival times, and let the home hold and rank the connections | A forwarder that dies meanwhile holds the direct clients too. Not built. |
| Release a close at its acknowledgment (`SIOCOUTQ`) | Built first. A proxy acknowledges early, and Linux delays that acknowledgment by up to 40 ms, so the query replaced it. |

**Wrong guesses.**

- The time of the last packet dates a request. For 300 KB it did not: the client's kernel sent 64 KB, and more at the delayed acknowledgment, 44 ms later. A socket with 16 KiB is now dated by its first packet.
  A read did not release the rest either, until `TCP_QUICKACK` followed it.
- Waiting for the returns orders a second move. `test_interrupted_moves_*` found a retry that had been released while its connect was still on the way to the former home, and was redirected. Such requests are now taken back into the queue.
- Only its close shows that a request has passed a former home of 0.4.0. Each such wait delayed the next request, which then waited too: 1 s for each request, for good.

**Cost.** One Python client on loopback, on a busy machine, three alternating runs:

| | 0.4.0 | Now |
| --- | --- | --- |
| Median get | 75-125 µs | 61-122 µs |
| Gets of 500 KB | 0.8-0.9 GB/s | 0.8-1.2 GB/s |
| Slowest 1% of gets beside a loader | 1.1-1.6 ms | 1.4-2.9 ms |

After a pause of 190 ms with 1,000 requests a second, the last request waited a further 14-30 ms in the median, and 105-150 ms at round trips of 2 and 10 ms. Gets wait too, since the forwarder cannot tell them from writes.

**Still open.**

- Each wait delays the requests behind it. So the queue drains only if one wait releases more arrivals than it lasts, and requests within 1.5 waits of each other run in parallel, at least 5 ms.
  With a factor of 2, writes 10 ms apart on open connections swapped in 0 of 45 trials on loopback, 1 of 15 at a round trip of 2 ms, and 4 of 15 at 10 ms. Writes 50 ms apart never did. A write that precedes its close is always ordered.
- A Unix socket has no timestamps, so the order is that of first readiness. Of the connections that were opened in a pause, only the first has a position in it.

**Tests.** `test_timed_out_write_never_replaces_its_retry` (all 18 cases fail with 0.4.0), and `ForwarderTest.*`. The open cases are `test_dense_writes_of_a_pause_*` and `test_write_of_a_queued_unix_*`.
