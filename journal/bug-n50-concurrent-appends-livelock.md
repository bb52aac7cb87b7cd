# N50: concurrent appends to one borrowed value over 4 MiB livelock

**Open.** Found by an independent tester (a model). 300 connections each appended 10 bytes to a borrowed value of 5,000 KiB, with an
`injected_latency` of 2 ms. None was answered in 10 s. After all had closed, the server kept their connections, read 125-270 MB/s from the
lender, and used 0.8-1.5 CPUs. It also showed with 100 clients at 5 ms, and with 900 without latency. It did not show with 30 clients at 5 ms,
or with values of 1,000 and 4,000 KiB. 898d004 hangs too, by L21's restarts: the fix of L21 and H13 is incomplete.

**Cause**, from the tester's reading of the code. The copy lease lasts 250 ms (`copy_lease.h`). Each waiter reads the first 512 KiB of the value
(`examine_chain`) before `copy_value` finds the lease taken. Each asks the `RemoteWindow` for the whole value's size, so these reads run one at a
time. A holder that waits for space releases its share (`Connection::update_remote_share`), and queues behind all waiters. Once that takes over
250 ms, another takes the lease, and the holder discards its copy. So no copy finishes. A closed connection's append is not cancelled, so
retries only add waiters.

**What remains.** All of it: there was no time, and no fix was attempted. The tester's idea is to check the lease before any remote read, to let
waiters sleep until it is released, and not to expire a lease whose holder waits for the server.

**Test.** `test_known_issues.py::test_concurrent_appends_to_a_large_borrowed_value_make_progress`, expected to fail.
It depends on timing, and passes in some runs.
