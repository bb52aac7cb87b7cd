# W116: `add` was refused for a key without a value

Found by an independent tester (a model), and once by the check of 0.4.0's promises. It had two causes.

**A damaged large value.** Every get missed, and every `add` was refused. An `add` reads a remote record if a read has found damage in its segment, but never read a chunk.
Now it reads the chunks in such segments, and stores if one is still damaged. Removing the item at the get would have been shorter, but loses a value that was damaged only on its way home.

**A lost upload.** An `add` whose first pieces were evicted, or lost with a lender, got `NOT_STORED`. The guarantees excused that, and `ModelTest` tolerated it.
Without the tolerance, seed 6 of `InterleavedConnectionsSeeOnlyTheLatestChain` fails, and passes with only this path changed. The one case on real servers cannot be repeated, but its lender had just restarted.

| Reply | Verdict |
| --- | --- |
| `NOT_STORED` | Reports an item that never existed |
| `SERVER_ERROR`, as in memcached | Makes default clients fail over, and read old values later |
| `STORED`, and the item counts as evicted | Chosen. Whatever took the pieces could have taken the stored item. `store_no_memory` counts it. |

`cas` needed no exception: it gets that far only if its item exists. Only `ms` with `MA`, `C` and `N` could get `EXISTS` for an absent key, and now gets `NS`.

**Cost.** An `add` of a large value's key waits for a read if one of its segments has had damage.

**Tests.** `LenderOutageTest.Add*Large*`, `LargeValueTest.AWriteWhoseUploadIsEvicted*`, and `ModelTest` without the tolerance.
