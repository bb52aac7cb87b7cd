# H3: a blocked log or disk blocked the server

**Found by** an independent tester (a model). When nobody read the stderr pipe, one log line blocked every tenant, the leases and SIGTERM.
A stalled state directory blocked health checks during a command.

**Cause.** Log lines were written on the calling thread, under one mutex. Commands ran on the HTTP thread and wrote the state file there,
and the main thread wrote it between signals.

**Fix.** One thread writes the log and another the state and usage files (`BackgroundWriter`). A caller waits for its write, but only until
the oldest unfinished one is 100 ms old for the log, or 5 s for the files. So a working log loses no line in a crash, which a plain queue
would, and a stalled one costs a single wait. Commands run on a thread of their own, since a reload also waits for DNS.

A failed write of the state file was forgotten, so a drain ended with the next restart although the disk had recovered. It is now repeated
every 10 s and at a shutdown.

**Cost.** Three more threads in each server, and a context switch for each log line.

**Tests.** `tests/server/limits/test_stalled_output.py`.
