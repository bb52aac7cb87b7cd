# N50: concurrent appends to one borrowed value over 4 MiB livelock

Found by an independent tester (a model). 300 connections each appended 10 bytes to a borrowed value of 5,000 KiB, with an
`injected_latency` of 2 ms. None was answered in 10 s. After all had closed, the server kept their connections, read 125-270 MB/s from the
lender, and used 0.8-1.5 CPUs. It also showed with 100 clients at 5 ms, and with 900 without latency. It did not show with 30 clients at 5 ms,
or with values of 1,000 and 4,000 KiB. 898d004 hangs too, by L21's restarts: the fix of L21 and H13 is incomplete.

**Cause**, as the tester read it from the code. The copy lease lasted 250 ms (`copy_lease.h`). Each waiter reads the first 512 KiB of the value
(`examine_chain`) before `copy_value` finds the lease taken. Each asks the `RemoteWindow` for the whole value's size, so these reads run one at a
time. A holder that waits for space releases its share (`Connection::update_remote_share`), and queues behind all waiters. Once that takes over
250 ms, another takes the lease, and the holder discards its copy. So no copy finishes. A closed connection's append is not cancelled, so
retries only add waiters.

**Fix.** The lease belongs to the key, is granted in the order of the requests, and has no timeout. An append requests it before any remote
read, and sleeps until its predecessor wakes it. The timeout was for a holder whose client does not read; such a connection now releases the lease
at the end of its turn. In the tester's script, all 300 appends are stored in 1.8 s.

**Rejected.** Waking the waiters through the cache's `WaiterList` needs no change of the session, but every free slot would wake all of them, and
that list can lose a wakeup unless maintenance notifies it again.

**Cost.** An append to a chain looks its key up twice. Each append still copies the value, also for a client that has closed.

**Tests.** `test_concurrent_appends.py`, `LargeValueTest.ConcurrentAppendsToABorrowedValue*` and `AnAppendThatWaitsForAnother*`.
