# An independent check of `memtide upgrade`

The check used release processes on loopback, on a busy machine, and started from the runbook. Each case ran once unless it says otherwise.
[upgrade-handover.md](upgrade-handover.md) has the design.

## Faults found

| Fault | Cause | Outcome |
| --- | --- | --- |
| A server started with stderr closed crashed with SIGSEGV at its first writes | The pool's memfd got descriptor 2, so log lines overwrote the pool. It needs no upgrade, only the memfd that upgrades have introduced. | Fixed: `serve` opens `/dev/null` for each closed standard descriptor |
| After a failure past the commit, the command said `the server does not answer`, and not the runbook's `started empty` | It asked for the status once, while the second `execve` had closed the admin port. Its test accepted either text. | Fixed: it retries for up to 10 s |
| `uptime` became 0 while `cmd_get` and the items continued, which monitoring takes for a restart | The tenant's start time was not saved | Fixed |
| A pipelined loader that waits for the server prevents an upgrade | See below | Fixed: registered writes are saved |

## The loader

A connection with registered writes cannot be saved, so the hold waits for it. But a delayed connection keeps reading ahead and registering, so it never has none.

| `set noreply` without a pause | Result |
| --- | --- |
| 1 or 4 connections, demoting at a `max_bandwidth` of 2 MiB/s | Refused after 10 s, in both runs |
| 3 connections, compressible JSON, 32 MiB without lenders | Refused after 10 s, 3 times of 3 |
| The same with random bytes | Upgraded 3 times of 3, with pauses of 36 to 63 ms |

The old program kept serving. Neither of the first two ideas was built:

- Stopping the read-ahead in the hold. Megabytes are registered already, which take longer than 100 ms. Stopping it earlier would let a retry overtake an abandoned write.
- Saving a connection whose registered writes are not superseded and share no key with another connection, and registering its input before the new program's first round.
  This looks right, but it changes the code that prevents old values, so it needs a history test with loaders first. Loaders with common keys would also still be refused.

Instead, an upgrade saves each connection's part of `PendingWrites` whole: ranks, flags, and which writes are superseded. The new program so has the same table, and no new rule of order.
The hold waits only for an active round, which may have registered a retry and not yet its abandoned write, and for TLS connections, which cannot be saved. An earlier program must not skip these
fields, so the format has version 2. A move still drains the table, since forwarded connections arrive one by one, under another clock.

`test_a_loader_that_waits_for_its_link_prevents_no_upgrade` upgrades three times beside a loader at 4 MiB/s and the history checker with abandoned writes. The earlier program is refused in it.
The pauses of one run, beside compilers, were 68 to 110 ms.

## Promises that held

| Promise | Cases |
| --- | --- |
| No old value, and no lost page | 235 upgrades in 25 s, of all 5 servers at once, under the history checker: 1.8 million operations in three protocols and 8,149 abandoned writes. No violation. 4,058 remote reads failed, beside 526,000 remote hits. |
| Items stay | 1.5 million sets across 25 upgrades while the index grew; 80,000 values of three schemas across 16 while dictionaries were trained; touched TTLs of remote items and chains; stale and win marks; a delayed flush |
| Connections continue | 2,549 connections that closed after a `set noreply`, across 91 upgrades; 200 half-received values; unread replies of remote chains, also after their delete; an `append` that waited for a paused lender; SASL; pacing; `idle_timeout`; a server at its descriptor limit |
| Leases, reservations and replicas stay | A drain and a lender's shrink in progress; each step of a key rotation; a lender's crash between two upgrades of its borrower, twice, with no lost item. The audit was exact after each. |
| A refusal changes nothing | A truncated, empty or foreign program; an expired certificate |
| Nothing leaks | 25 upgrades each of a borrower and a lender: the same descriptors and threads, and no more heap |
| The server works afterwards | It borrowed, lent, evicted, resized, added and removed tenants, saved its state and exited with 0. Also as `nobody`, with relative paths, a full log pipe, and `ulimit -v` or `-d`. |

A script listed the members that each `visit_state` omits. Going by their names, none of them is state that an answer depends on; that was not proved for each.

## Left as it is

- A get in `miss_wait` misses at the upgrade, as when the first client disconnects.
- An upgrade undoes `stats reset` for the cache's counters. The byte counters start again.
- An upgrade or reload that is queued behind an upgrade fails with `end of stream`, and must be repeated.

Not checked: systemd itself, two different releases, and the pause at 32 GiB.
