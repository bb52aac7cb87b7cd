# W2: an abandoned write overwrote a newer one, and the mechanism that replaced the timestamps

Release 0.4.0 replaces this mechanism: see pending-writes.md.

Found by an independent tester (a model). With the home server paused, A sent `set k old`, B `set k new`, and A `quit`. Then `get k`
gave `old`. A step of the wall clock did the same. W6, R1, W7, L1, L13 and L14 are other faces of the same mechanism.

Cause: a write was dated by `SO_TIMESTAMPNS`. That is wall time, and of the last segment that the kernel has merged, so it is an upper
bound where a lower one is needed.

## Options

| Lower bound on the arrival of a write's first byte | Why not |
| --- | --- |
| The last poll of the connection's own worker | An idle or busy worker's last poll precedes an acknowledged write on another worker. `set`, reply, `set noreply`, close would often miss. |
| `tcpi_last_data_recv` with the count of segments | Ticks of 4 ms leave a window for old values, and it dates only a single segment. |
| A threshold on the length of a stall | An earlier, unreleased attempt did that for forwarded writes, and gave old values below it. |
| The writer polls all of the tenant's sockets (kept) | |

None of the rejected ones was built. The question is not when a write arrived, but whether it was there when the other one was executed. So
a worker asks the kernel just then: every socket of a tenant is in a second, edge-triggered epoll set (`ArrivalMonitor`), polled once for
each turn with writes. Polls are numbered. A write is recorded under its poll, and input is dated by the first poll that found it. The
same poll reports closes, so the check under the key's lock makes no system call.

A connection in the listener's backlog cannot be polled. Dating it by the last empty backlog would make "connect, another client's
`set`, `set noreply`, close" miss whenever the acceptor thread lags, so polls accept the connections themselves.

## Cost

One `epoll_wait` under a mutex of the tenant for each turn with writes, which workers that wait share; a second epoll callback for each
packet; a hash table insert for each write; one descriptor and 32 KiB for each tenant, and about 1 MiB for one with many written keys.

Tests: `test_later_bytes_do_not_date_an_abandoned_write`, `AbandonedWriteTest.*`, `EndpointTest.AbandonedWriteNeverOverwritesANewerOne`.
