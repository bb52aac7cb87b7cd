# Where a tenant's requests spend their time

## Problem

The collapse on 400 machines (`main-job-813c450.md`) was explained only with throwaway probes: the server had no figure for
waits, or for a tenant's CPU and peer bytes. Its p99 could also stay low while clients waited for hundreds of milliseconds.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Unit | Connection-seconds of the oldest request | Request-seconds: requests in the socket are not decoded, so they cannot be counted |
| Waits in progress | Counted, as `connections × now − sum of start times`, under a sequence lock | Charging at the end of a wait, as the probes did: a stall shows nothing while it lasts, and then a spike |
| Clock readings | Those that the worker has anyway, after each poll and each turn | One for each state change |
| A tenant's CPU | The thread's CPU time every 5 ms, divided by the length of the slices | The slices' wall time, which counts preemptions and omits polls and wakeups; a system call for each slice |
| Arrival of a read | The earlier of the socket's first event and the kernel's timestamp. Bytes that a read leaves behind get its timestamp. | The timestamp alone: it is that of the newest byte, and the kernel merges queued segments |

The last rule overestimates: all requests of a read count from the oldest. Spreading them evenly would need their arrival times.

## Results, measured on real processes

Cost:

| Method | Result |
| --- | --- |
| The calls of one turn in a loop, three times | 19 to 23 ns, beside about 9 µs for an unpipelined get |
| callgrind, 5,000 single gets, with and without the calls | 4,137 and 3,753 instructions. 813c450: 4,114. callgrind's slowness multiplies the work that is done every 5 ms. |
| callgrind, multi-gets of 32 | 30,123 and 31,683 in two runs, and 30,541 without: noise |
| Keys per CPU second, with and without, five alternating runs on a busy host | Gets 111k (97-155) and 118k (104-155); 16 sets 1,123k and 1,121k. The noise hides the cost. |

The collapse, before its fixes, over an emulated link; one run each. The server's p99 in ms for the five surging tenants, about 11 s into the surge:

| Build | p99 in `status` | Largest wait as the collapse develops |
| --- | --- | --- |
| 813c450 | 7 to 129 | Not available |
| With the instruments | 16 to 254 | `remote_read` 44%, then `free_slot` 66% and 99% |

So the instruments name the cause that the probes found. A wrong guess: the old dating was not blind. Once the queue was seconds
long, it showed 420 to 1,049 ms, against 1,005 to 1,049 now. The new dating is pinned by
`test_requests_behind_a_wait_are_not_dated_by_a_later_request`.

## Limits

- The histogram's last bound was 1.05 s, and the clients' p99 was 3.1 s. It now extends to 16.8 s.
- Time in the client's kernel or in its pool is invisible.
- Page transfers, the service of borrowers and dictionary training are charged to no tenant.
