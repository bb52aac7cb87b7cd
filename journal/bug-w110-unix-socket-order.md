# W110: on a Unix socket, an abandoned write replaced its retry

Found by an independent tester (a model): always after a pause of 30 ms, and sometimes with no fault.

**Cause.** A Unix stream has no timestamps, so a round ranked its connections by the time of their reads, and never registered an open one.

**Fix.** `ArrivalOrder` keeps the tenant's Unix sockets in an edge-triggered epoll set, whose ready list is in the order of the events. It is collected before each read.
Each socket has a second entry for its close, and the listener has one for its first queued connection. A lone request is ranked by its first byte, and anything else by its close.
After a pause, open connections run in that order too. The script gives 0 of 2,000 and 0 of 20. See also bug-n240-set-supersedes-its-retry.md.

**Rejected, by reasoning.**

- A set that only a round drains. A socket keeps the position of an event that has long been read.
- The close monitor's set. It is level-triggered, and each check rotates it.
- The same set for TCP. Each packet would take a lock that all workers share.

**Cost.** Measured on real processes, on one CPU, in three alternating runs. A single `set` took 10.6, 9.4 and 8.6 µs of CPU, against 9.1, 9.7 and 9.9.
With a connect and a close it took 74, 68 and 66 µs, against 48, 48 and 45. Each read takes one mutex of the tenant, which I did not measure on many workers. Such a tenant has one more descriptor.

**Open.** See bug-n241-open-write-and-closed-retry.md.

**Tests.** `test_consecutive_unix_clients_keep_the_last_value`, and the Unix variants of `test_retry_follows_its_abandoned_write`.
