# H12: `idle_timeout` closed active clients

Found by an independent tester (a model): a slow reader in the middle of a reply, and busy clients after a pause of the server.

Cause: only turns counted as activity. The kernel sends 256 KiB of replies without one, and after a pause the timer fires before the worker polls.

Fix: before it closes a connection for a timeout or a stall, the worker asks the kernel whether the socket is ready, and when it last sent or
received data. That costs two system calls per timeout period. That alone failed the tester's reader of 50 KB/s with a 2 s
timeout: its kernel reopens the window less often than that. So a connection within a reply gets 5 s more.

Tests: `test_idle_timeout.py`. Its test of a pause passes without the fix unless the timer wins a race against the poll.
