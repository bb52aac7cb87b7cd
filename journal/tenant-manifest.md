# Saving and restoring a server's state

## Problem

An upgrade keeps the arena, and loses the heap. About 90 classes hold state there: the segment table, chain heads, dictionaries and keys, without which the
pages mean nothing, the leases, and everything that eviction and the market have learned. The state is saved once and restored twice (by the validating
process and by the new program) inside a pause of at most 200 ms, and every later program must read it.

## The encoding

| Option | Outcome |
| --- | --- |
| A `.proto` message and two converters for each class | Not built. Each member would be named three times, and each segment and chain built twice. |
| cereal or Boost.Serialization | Not built. They cannot skip a field that they do not know. |
| msgpack with named fields | Not built. A further dependency in most headers, and a name for each field of each entry. |
| One list of members in each class, mapped to Protobuf's wire format | Chosen. A list serves both directions, and needs no include. |

The position in the list is the field number, so a later program can append fields and leave gaps. `protoc --decode_raw` prints a part, without its trailer of
12 bytes. The risk of a list is a forgotten member, or one inserted in the middle. Two tests cover that:

- The fault simulator replaces the tracker by a restored one after 3% of its steps, and must then send exactly the messages of the run without upgrades.
  Its first run failed for every seed, and no member was missing: the market recognizes an unchanged curve by its address. A restored account evaluates
  its curve once more, which is harmless, so the simulator now copies the curve for each report.
- `tests/manifest/version_1.state.zst` is a tenant and two trackers. Its test also pins the layouts and hash functions of records, buckets and directories.

## Work in flight

The first idea was to finish all jobs and transfers before the save. That waits for the slowest lender, and a refusal would have to restart them. But each
step of a job already leaves the store consistent, since workers run beside it. So the save changes nothing, and the restoration applies these rules:

| State at the save | After the restoration |
| --- | --- |
| A slot that waits for a grace period, or for an upload | Free. The fence orders a late write before the next one. |
| A compactor's output that is not uploaded | Free. Its items are still in their sources. |
| One that is uploaded, and partly committed | A remote segment with much garbage |
| A dropped segment, at any point of its sweep | Swept again |
| A scan for expired items | Repeated |
| A resize of the index | Continues at the next shard |
| An open segment | Stays open. Sealing all of them would evict items from a small tenant. |
| A chain outside the index | Kept until the connections have taken theirs back |
| A lender that was unreachable | Reachable. The new transport would never report the end of an outage that it has not seen. |

A segment that had been encrypted keeps its key, since a repeated upload encrypts the same bytes under the same nonces. Every other segment gets a new key.

Not carried over: a training in progress, the estimators' unapplied events, the promotion filters, the measured load, and the table of read times behind the
meta flag `l`, which is proportional to the tenant's size. That flag then reports the time since the write until the item is read again.

## The pause

The restoration reads no byte of the arena, so the validating process cannot change it, and pays no page fault for it. Times are measured on 8 cores, three runs each.

| One tenant, without the rest of the server | Save, ms | Restore, ms |
| --- | --- | --- |
| 4 GiB of 70 KB values (61,000 chains), one thread | 32-38 | 31 |
| 16 GiB of them (245,000 chains), in parallel parts of 4,096 segments or chains | 11-14 | 19-27 |
| The same with varints read inline, and each thread's heap extended in large steps | 12 | 16-17 |
| 16 GiB and 4 GiB remote, 8 KB values, in parallel parts | 8-10 | 12.4 |
| The same with those two changes | 8-10 | 11.8 |

The first row ran on a loaded machine. The two changes were measured only together. The profile is flat, and about a third of it is page faults of the new heap.

| `bench/upgrade.py pause`: 32 GiB, lending and borrowing, under load | One thread for each tenant | Parallel parts |
| --- | --- | --- |
| 30 million items of 1 KB | 156-173 ms | 73-79 ms |
| 310,000 chains of 100 KB | 560-585 ms | 134-175 ms |

Chain heads are the one cost that is proportional to items: about 0.25 ms for each thousand (extrapolated from the two rows). So a server with over
about 400,000 chains, or with fewer cores, pauses for more than 200 ms. A table of chains inside the arena would remove that, and would make its layout part of the format.
