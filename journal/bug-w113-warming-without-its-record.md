# W113: a server without its warming record used an outdated source again

Found by an independent tester (a model). Warming had ended, and clients had overwritten and deleted keys. A replacement server with the same configuration then returned the source's old values.
So did an upgrade after the warming file had been removed.

**Cause.** A missing record counted as "not begun".

**Fix.** An upgrade carries the records ([L111](bug-l111-upgrade-and-state-disk.md)). For a lost disk, the evidence is kept at the source, since it matters only while the source has items.
Each record has a random id, and no key is requested before the source has the item `memtide:warm_from:TENANT` with that id. Any other value ends warming.

- The marker is read with each `stats`, and added again after a flush, an eviction or a restart. `NOT_STORED` after a miss means that the source hides it, as behind a silent lender, so the source counts as unreachable.
- After an end by a timeout or a refusal, the server sets the marker to `ended` as soon as the source answers. That covers a source that was silent from the start, and a restored backup of the file.
- A record of 0.4.0 has no id, and marks with 0. The file keeps version 1.

| Rejected | Why |
| --- | --- |
| Only a reload begins warming | A new server with `warm_from` in its first configuration would start cold, and those are most migrations in a container |
| A marker without an id | A replacement that restarts after writing its record would take the old marker for its own |
| The shard's name in the key | It follows the host name, and an operator may add `shard` to a replacement |
| `ma` with `N` and `J`, in one request | Early releases of memcached 1.6 lack it, and each check would count as a write |

**Still open.** The marker cannot be written to a source that answers nothing from the tenant's start until the server is lost. [Backups](bug-n250-restored-warming-file.md) have a similar limit.
Refusing writes until the source has answered would close the first, and make an unreachable source an outage.

**Cost.** One item at the source, one more `mg` five times a second, and one more round trip before the first request. Two shards of one tenant name can no longer warm from one source: both end.
The store of the marker counts as a write for another tenant of the same source, whose copy is then postponed until its first request.

**Tests.** `test_warming_records.py`, `WarmerTest.Marker*`, `SourceThatHidesItsMarker*`. `WriteToASilentSource*` now expects one exchange after the end, which is the marker.
