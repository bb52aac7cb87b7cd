# The server's threads

## Problem

A tenant under pressure needs its first remote page within 100 ms, yet an idle server may use only 0.5% of a core
and 16 MiB, and 1,000 servers must fit one machine's 32,768 process ids.

## Decisions

- **No fixed tick.** Polling at 10 ms would be 100 wake-ups a second. The control thread sleeps until the
  tracker's next deadline or a tenant's next report: after 1 s while idle, 100 ms while active, and 5 ms after
  memory pressure or a page movement. Reports are aligned, so all tenants share one wake-up.
- **Threads start on first use.** An idle server with one worker has six: main, control, worker, acceptor, admin
  and maintenance. Page reads, page transfers and further maintenance threads start when needed. Populating the
  arena, looking up names and stopping a tenant use threads that exit afterwards.
- **The main thread only takes signals.** Running the control loop on it would save a thread. But a reload would
  then read files between heartbeats, and the admin thread, which waits for the control thread, could not be
  joined from it.
- **Maintenance runs in slices of 500 us,** in turn. A thread is added only if a job uses its whole slice while
  another waits. Adding one whenever a job waits would start them all at the first once-a-second round.

Measured in a fleet of 1,000 idle processes with three tenants each, over 10 s and 50 of the servers: 0.17% of a
core, 20 wake-ups a second. One of them had 22 descriptors and 13.8 MiB resident beyond its pool, of which
10.9 MiB were the shared binary and libraries.

## Shared transfer buffers

A cache is woken when its own transfer ends, but not when another tenant frees a buffer. A tenant that was refused
one and had no writes waited for the once-a-second round. A refusal now schedules a retry within 5 ms. Draining a
lender of eight idle tenants with 24 pages each took 0.46, 0.36 and 0.89 s before, and 0.28, 0.26 and 0.27 s after
(alternating runs). A list of waiters in the buffer pool would be exact, but would have to outlive tenants.

## Reloads

A new tenant starts only when the tracker has freed its pages, which is after the reload has been accepted. So its
port is tested beforehand with a bind that never listens. Another process can still take the port in between; the
server then logs `tenant_not_listening` and retries each second. The same retry hands a removed tenant's port to
its successor.

An index addresses a fixed multiple of the size with which its tenant started. Beyond it a reload could leave the
extra pages unused, or replace the cache with an empty one. Both would be silent losses, so it is rejected.

## A wrong guess

Under TSan the drain test found 555 of 1,000 items, and I suspected the evacuation. The counters showed no
eviction during the drain: the items had been evicted while the test filled the tenant, because a writer waits
only 10 ms for an upload. The test now compares the hits before and after the drain.
