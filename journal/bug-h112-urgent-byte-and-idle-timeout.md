# H112: an urgent byte stalled a forwarded connection, and idle ones never timed out

Found by an independent tester (a model).

**Causes.** `FIONREAD` counts only up to TCP's urgent mark, so the relay saw no further input. And a connection reached the home only with its first request, so `idle_timeout` never saw a silent one, which kept its share of `max_connections`.

**Fix.** After `EPOLLPRI` the relay peeks instead of counting, which skips the byte as the tenant does. It connects at the accept, so the home applies every limit.

**Cost.** An [admission](forwarding-admission.md) for each silent connection. A move restarts a connection's idle time.

**Tests.** `test_urgent_bytes_are_skipped`, `test_idle_timeout_closes_connections_*`.
