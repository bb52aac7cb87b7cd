# R3: a set or a delete removed another key's remote item

Found by an independent tester (a model): 40 of 1.2 million items, with no fault and no eviction.

**Cause.** The index has no keys. To save a round trip, a set removed every remote entry with its key's hash bits, unread.

| Option | Outcome |
| --- | --- |
| More hash bits | The entry has none to spare, and they would only make the loss rarer. |
| Keep the entry, with a tombstone for the key | 160 bytes for each overwritten remote item until its segment is cleaned, which has no useful bound |
| Read the record first | Chosen |

**Fix.** A set, and a delete with `noreply`, read a remote candidate as a get does, and remove it only if it has their key. If the
read is shed or fails they remove it unread, so they still never wait for a silent lender beyond the gets' deadline. The tester's
script then lost 0 of 1.2 million.

**Cost.** One remote read for each overwrite or delete of a remote item, shared with the rest of its pipeline. A fill after a miss
and a write of a local item cost nothing. The effect on throughput was not measured.

**Tests.** `StaleValueTest.AWriteOfAnAbsentKeyKeepsARemoteItemWithItsTag`, `KeysThatShareATag*`, `ASetRemovesARemoteEntryThatItCannotRead`.
