# W113: a server without its warming record used an outdated source again

Found by an independent tester (a model). Warming had ended, and clients had overwritten and deleted keys. A replacement server with the same configuration then returned the source's old values.
So did an upgrade after the warming file had been removed.

**Cause.** A missing record counted as "not begun".

**Fix.** An upgrade carries the records ([L111](bug-l111-upgrade-and-state-disk.md)). For a lost disk, the evidence is kept at the source, since it matters only while the source has items.
Each record has a random id, and no key is requested before the source has the shard's two markers with that id. Any other value ends warming.

- One marker's key is a hash of the tenant and the shard's name. The other has the tenant, `listen`, `peer_advertise` without the host name, and the IP address from which the server reaches the source.
  A replacement under another host name keeps the second, and a container with a new address the first. A second shard shares neither.
- They are created by `ma` with `N` and `J`, which neither memcached 1.6.18 nor memtide counts as a write (measured). A CAS token that no item has keeps it from changing an existing marker.
- They are read with each `stats`, and created again after a flush, an eviction or a restart. `EX` after a miss means that the source hides one, as behind a silent lender, so the source counts as unreachable.
- A source that refuses to store them is used all the same, and `last_error` says so. It has shown that it has no marker of an earlier attempt, and the store is repeated.
- After an end, the server makes them stale with `md I` as soon as the source answers, which is no counted write either. That covers a source that was silent from the start, and a restored backup of the file.
- A record of 0.4.0 has no id, and marks with 0. The file keeps version 1.

**Wrong turn.** The first fix had one marker for each tenant name, written with `add` and `set`. An independent tester (a model) found three regressions:

| Symptom | Cause |
| --- | --- |
| Two shards from one source both ended and lost all copies, also if they had begun under 0.4.0 | Each took the other for its predecessor. That had been accepted as a cost. |
| Removing `warm_from` at one tenant emptied another of that source, which showed `copied` | The marker counted in `cmd_set`, as a client's write does |
| Nothing was copied or read through from a full memcached with `-M` | Its refusal of the marker closed the link |

A tenant name with a space also made an invalid key. `ma` had been rejected because each check would count as a write, but only a miss needs it.

| Rejected | Why |
| --- | --- |
| Only a reload begins warming | A new server with `warm_from` in its first configuration would start cold, and those are most migrations in a container |
| A marker without an id | A replacement that restarts after writing its record would take the old marker for its own |
| Only the shard's name in the key | It follows the host name |
| Only the peer address in the key | Servers without a fleet all have `127.0.0.1:7400` |
| A marker only at the end | A server that is cut off from its source, and is then lost, leaves none |

**Still open.** A source has no marker if it answers nothing, or refuses the store, from the tenant's start until the server is lost. The first releases of memcached 1.6 lack `ma`.
A replacement with another shard name and another address cannot be told from a second shard. [Backups](bug-n250-restored-warming-file.md) have a similar limit.
Refusing writes until the source has the markers would close the first, and make an unreachable source an outage.

**Cost.** Two items at the source, two more `mg` five times a second, and one more round trip before the first request. Two shards of one tenant with equal addresses in separate
private networks look like one, so the later one ends.

**Tests.** `test_warming_records.py`, `WarmerTest.Marker*`, `ReplacementFinds*`, `SourceThatRefusesTheMarkers*`, `SourceThatHidesItsMarker*`. `WriteToASilentSource*` now expects one exchange after the end, which has the markers.
