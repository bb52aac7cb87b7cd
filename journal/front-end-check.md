# An independent check of the new front end

The streams, TLS, access control, prefetches, long lines and superseding sets were read, and run as real processes in release, ASan and TSan builds. All figures are measured.

## Bugs

Each has a test. The first and the last were reproduced by scripts, and the tests of the others were seen to fail before their fix.

| Trigger | Effect | Fix |
| --- | --- | --- |
| A worker closes a socket while another thread's system call refers to it | The socket stayed in the worker's epoll set, whose next event pointed to the freed connection. ASan shows that with a copy of the descriptor. It probably caused one crash in a fault campaign, and is older than the new front end. | The worker removes the socket from the set first, at one system call for each close |
| A connection closes while its reply waits over 1 s for `max_client_bandwidth` | It counted as a stalled client, and its write overwrote the retry | Its writes stay registered until one send, which a closed client answers with a reset |
| A set supersedes an abandoned one, and is then refused for memory | The abandoned value was stored afterwards | Only a set that has to wait supersedes nothing |
| A Unix client passes descriptors, also before its login | The buffer for timestamps took them: 50 messages leaked 200 | No control buffer on Unix sockets |
| 4,000 readers of a paced tenant or of a Unix socket, with `max_buffered` of 4 MiB | RSS grew by about 70 MiB, now by 2 | While memory is scarce, each send needs space in the socket and a reservation of 32 KiB at the pacer. The rate stays within 1%. |
| A TLS 1.3 client requests key updates in a row, without a reply between | OpenSSL's answer was taken for an alert, and the connection closed | The answers wait for the next reply, up to 8 KiB |
| A certificate is indented, has another label, or follows a blank line and a byte order mark | It was silently left out of the chain or the authorities | The file is refused |
| Clients send lines of several MB before they read, together over half of `max_buffered` | No line could be finished, and 4 of 12 clients were closed. 0.3.0 served them. | One line at a time may exceed the budget |

Rejected for the paced reply: never counting the pacer's wait. A half-closed client with minutes of replies would then hold up other clients' writes for as long.

## No fault found

- Pipelines of eight clients with keys of their own, mostly remote, against an exact model: split at random, over TCP, TLS and Unix sockets, with half-closes, pauses, scarce memory and reloads of the rate and the certificate.
- Reloads every 0.3 s that toggle TLS, passwords, sockets and tenants, and removal or shutdown, during handshakes and remote reads.
- 4,013 text and meta requests and 2,304 binary ones of a read-only user changed no item.
- 1,500 lines around 8, 16 and 30 KB, split at their edges, had memcached's replies.
- Socket paths that are files, links, directories or other sockets are refused and left alone.

## Tests

`test_read_deadline.py` failed now and then. Its deadline of 1.67 s left 0.3 s for 1,000 gets, before a background transfer timed out at 2 s. The lender was then suspect, and gets
missed without a read. A sleep of 2 to 7 ms between the gets reproduced that in 5 of 6 runs. The test now takes 20 misses, and requires only the first to be overdue if a suspicion has followed.

`test_crowd_of_clients` exceeded its 64 MiB once. With three runs sharing one loaded core, the growth was 62 to 69 MiB, against 55 to 56 before the new front end: 22 for the 10,000 connections,
15 for unfinished lines, and 12 for the large replies that the first readers left before memory became scarce. Connections now count for up to three quarters of a limit instead of half,
and a queue of pending writes takes smaller blocks. That gives 55 to 61 MiB on that core, and 51 on several. The smaller blocks alone gave 65 to 67. A smaller `Connection` (2.2 KB) is what remains.

`StalledClientsAreClosedOnlyWhileAnotherWaitsForMemory` now has two senders, since one no longer waits.

| Replacement in [buffer-budget.md](buffer-budget.md) and [superseded-sets.md](superseded-sets.md) | Verdict |
| --- | --- |
| `BufferBudgetTest`, `LongLineTest`, `DeferredRound*`, `StalledShortLines*` | As strict |
| `StalledLongLines*` | Stricter on memory, but its lines only miss, so their replies never block. `LineBeyondMaxBuffered*` adds that case. |
| `run_retry` and `ClosedConnectionsTest` no longer require a wait | The replies and final values are still checked, and `SetWaitsFor*` pins the wait. None had a retry that is refused. |
| `LargeRemoteReadsShareAWindow*` at 16 MiB | Weaker: the default's window is no longer bounded by a test |
| The burst of multi-gets | Split. The total of 6,000 connections is still expected to fail. |
