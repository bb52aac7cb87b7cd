# Abandoned writes and silent lenders

## Ordering a write whose client has left

This mechanism has been replaced: see bug-w2-abandoned-write-order.md, and then pending-writes.md.

Problem: a client times out, closes its connection and writes again on another one. The first write was still waiting
behind a remote read, or in the socket of a paused server, and then overwrote the second. `noreply` followed by a close,
and a bulk load with a half-close, look the same to the server, and must still store.

| Option | Why not |
| --- | --- |
| Drop the pending writes of a closed connection | Loses `noreply` + close. |
| Invalidate every write of a closed connection | The same. |
| Bound the arrival by the worker's last poll | An idle worker's last poll can be minutes old, so `set` + `noreply set` + close would always invalidate. |
| `tcpi_last_data_recv` alone | Counts in ticks of 4 ms. The same sequence takes 0.1 ms. |
| Compare the item's CAS token | Says nothing about deletes, evictions and remote items, and the flag `E` sets it freely. |
| A private log of writes for each worker | No shared cache line, but every write must be checked, not only those of connections known to be closed: the close can reach the kernel between the poll and the store. |
| Kernel timestamps and one shared table (kept) | |

None of the rejected ones was built. With `SO_TIMESTAMPNS`, each read yields its arrival time, and each mutation records
that time for its key. A write is overtaken if its key has a later time. Only then does the worker ask the kernel whether
the connection is open, outside the key's lock, and try again or invalidate. A connection's times increase, so its own
writes never overtake it, and the table needs no writer ids.

Two guesses were wrong.

- I expected the timestamp to be that of the data. The kernel merges a FIN into the waiting packet and keeps the later
  time: data at 0 ms and a close at 100 ms read as 100.4 ms. That is enough if the client closes before it retries, but
  not if it retries first. So a closed connection also reads `tcpi_last_data_recv`, and uses it where it proves the
  timestamp to be the close's. A suspended connection uses the time of its epoll event.
- A fixed table of 65,536 keys seemed ample. Four parallel bulk loads of 100,000 `noreply` sets with half-closes lost
  915 items: a loader closes with megabytes in its socket, and the others fill the table meanwhile. Buckets now keep
  displaced recent keys in lists while a closed connection has input left, and the same test loses none.

## Waiting for a suspect lender

Problem: a mutation that could not read its item removed it and reported absence. That is linearizable, but a pause of
0.4 s deleted most sessions of a tenant and broke `add` locks.

A timeout for each request would let a pipeline of 30,000 touches wait 30,000 times. So the wait belongs to the
outage: it starts with the suspicion and ends with the recovery, after one second, or when a probe cannot connect. A
reset alone does not end it, since a lender behind a proxy or a restarted link answers the first probe 5 ms later.

A fenced or corrupt read still counts as a lost item. Treating corruption as temporary would make `add` fail for as long
as the damaged record lives.
