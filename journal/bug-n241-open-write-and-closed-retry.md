# n241: in a pause, an open connection's write replaced a later closed one (open in part)

A known issue of 0.4.0, found by an independent check (a model).

**Cause.** A round runs closed connections first, since the kernel can date an abandoned write by a later `quit` or close.

**Fix.** Each registration has an interval that contains the start of its writes. The only write of a closed connection moves behind the open ones if one of them has certainly written the key before.
No write of its connection follows it, so that cannot deadlock. Over TCP, a request under 16 KiB that is alone in its socket has the time of the last data.

**Rejected.** One order by time for all. A client that retries and then sends `quit` on the old connection would lose (W2).

**No server can fix the rest** from what the kernel reports. Each case has a twin with the opposite order and the same bytes, times and events:

| The abandoned write is A's, and its retry B's | Twin, in which A's write is the retry |
| --- | --- |
| A stays open. B closes, and has further bytes: a login, `quit`, TLS records, or a value that fills the window. | B writes first. A retries, and B's last bytes follow. |
| Both close in a pause under 50 ms, A last and with further bytes | B writes and closes, and then A does |
| On a Unix socket, one of them waits in the listener's queue behind another connection, or has an earlier unread request | It arrives on the other side of its rival. Only the first event of a socket has a position. |

A refusal would avoid the old value, but would delete the key in both, outside the two documented cases. An epoll set like that of bug-w110-unix-socket-order.md would separate
some TCP cases of the first row, at the cost of a shared lock for each packet. I did not try it.

**Cost.** If B's connection was idle for 50 ms, its lone `set` now follows another client's write, and so can be refused: a miss in place of the old value.

**Tests.** `test_closed_write_follows_an_earlier_one_of_an_open_connection_in_a_pause` passes now. `test_undated_retry_follows_its_abandoned_write` is expected to fail.
