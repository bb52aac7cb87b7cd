# Segments have copies, and remote records have a directory

## Problem

At `813c450` a segment had one location, and the identity and expiry of a remote item were in its ciphertext. Measured with 4 GiB local,
22 GiB borrowed and 200 B values:

| Event | Result | Cause |
| --- | --- | --- |
| A drain of an 8 GiB lender | 85 to 125 MiB/s, and 6.2 million items lost | Each record was read back, decrypted, indexed again, encrypted and uploaded |
| A recall of 26 MiB each second | Sets fell from 400,000/s to 2,000/s | Each dropped segment swept the whole index |
| The count that `recall` printed | 17 million of 33 | It was read while the sweep was counting |

## Decisions

These options were argued, not built.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Access to a directory | Short calls under the segment's mutex, which return values | Lock-free views: a move then needs a free slot and a grace period, and races with `touch`. The lock is small beside a remote read. |
| Allocation | Contiguous, in the emptiest metadata slot, which is compacted in place | A log of directories needs a spare slot to compact. Fixed blocks need a table on the heap for each segment. |
| No deadlock | One free slot is hidden from all other allocations, unless a metadata slot has space for any directory | Building the directory when the local copy is dropped: that must take constant time. |
| The limit of 3/4 | It lowers the count of free leased slots, so the planner sees a full remote tier | A failing allocation would strand segments that are staged already |
| 76 bits | The index's XXH3-64, and 12 bits of a second hash | XXH3-128 for the index costs every local get |
| Which lender | Chosen after the encryption, among those with space in their windows | A slot chosen at the reservation can be at a lender that has stopped meanwhile |
| Lost items | A count of entries in each overflow segment, and a flag in each chain | The bitmap misses the deaths before the upload. The removal of the entries takes seconds. |

A directory takes at most 60% of a slot, and its upload frees a whole one, which restores the reserve first. So each upload makes the next possible.

A move changes no entry, so a read can reach a slot that has been reused or returned. Its failure would have invalidated the item as damaged or fenced.
Each segment has a version of its copies, and a read that fails under an earlier version is repeated.

## What failed

- **A permanent reserve** cost a borrower of large values a second slot, which put it under 95% of its capacity. It now lapses while a metadata slot has the space.
- **The reserve began at the first maintenance step.** Writers had taken the slot by then, and the cleaner evicted one item for lack of a spare one. It begins with the first leased page.
- **A local release ignored the directories.** In the model test, a tenant shrank until the chunks of one value evicted each other, and `add` was refused for an absent key.
  The limit now applies to the pages that stay, and leaves 12 slots.
- **Pure pulling starved moves.** A saturating writer's uploads took each opening of the window: 4 pages moved while 50 were written. The kind with fewer transfers in flight may now exceed the window.
- **Pure pulling spread each chain over all lenders.** The loss of one of two left 18 of 200 large values, where runs leave over 70. A run of chunks now outranks the window, unless its link is the limit.
- **The index grew for leased pages that the directories could not cover.** Its headroom counted against the limit, which evicted 3.7 million of 110 million items beside idle
  memory, half of them when a drain bought its replacements. It now makes no space ahead beyond the items with which the metadata reaches its limit.
- A wrong guess: that releasing the latest deadlines first had cost a full tenant 184 of its newest 7,500 items. The other order lost the same number. It was the directories' three pages.

## Costs

- A remote item takes 28 bytes at home instead of 12. Borrowing 16 times the local size needs records of about 700 bytes instead of 400.
- A move is not verified, so a bit that flips on the way and passes TCP's checksum costs its record. A read-back was repeated.

## Measured on real processes

A borrower with 3 workers and five lenders of 8 GiB, on loopback on a quiet host of 32 cores, under 5,000 gets and 2,000 sets a second. A drain's time
is that of the command. The full size is 4 GiB local and 110 million values of 200 B.

| Case, one run each | The old manager | The new one, with the index's headroom bounded |
| --- | --- | --- |
| Full size: fill, where 150 MiB/s would take 150 s | 51 s, 2.0 million items evicted | 50 s, none |
| Full size: drain of 8 GiB | 4.8 s, or 1.8 GB/s, 1.7 million evicted | 5.8 s, or **1.48 GB/s**, none |
| Full size: SIGTERM of such a lender | 3.4 s, none lost | 5.3 s, none lost |
| Full size: its owner fills at 500 MB/s | None lost | None lost |
| Full size: immediate recall of 8 GiB | 35.4 million items, counted at once. No request took over 4.4 ms. | Not run |
| 1 GiB local, 1,000 B values: drain of 8 GiB, two runs | 3.6 s, or 2.3 GB/s, none lost | Not run |

The target for the drain is 1.5 GB/s. Why the new manager's is slower was not found: its maintenance took 0.39 cores, and its transfers 1.17. "None" means no eviction and
no miss in a sample of 220,000 keys. The script's count of items fell short by 2 to 5, about what its own probe's random sets should overwrite.

With 1,000 B values the borrower's two transfer threads took 1.5 cores, and maintenance 0.17. On 5 CPUs of a busy host it reached 1.1 to 1.35 GB/s. Neither a fixed window of
4 MiB nor four transfers for each lender changed that, and most of the borrower's profile is the kernel's copies.

## Tests that were replaced

| Test | Replacement |
| --- | --- |
| `RemoteTierTest.UploadsPreferALenderThatIsNotCongested` | `ALenderWithASlowLinkTakesFewSegments`: a slow link instead of a flag, the same hits, and no wait |
| `RemoteTierTest.BackloggedLenderGetsNoFurtherTransfer` | `ALenderWithAFullLinkGetsNoTransfer`, with the same bounds |
| `RemoteTierTest.ADamagedReadBackIsRepeated` | `DamageDuringAMoveLosesOnlyTheDamagedRecords`. **Weaker:** up to 25 of 6,000 items miss with 3% of the reads damaged, where none did. |
| `RemoteTierTest.ATenantBorrowsSixteenTimesItsSize` | Values of 688 bytes instead of 560 |
| `ItemsThatAreBeingReadStayLocal`, `AFullTenantReleasesItsOldestPagesWithoutMovingTheirItems` | The same bounds, with 10 and 3 more local pages for the directories |
| `LaggingLenderTest.EitherCopyOfARepeatedUploadCanFinishOrFail`, `UploadsToASilentLenderAreRepeatedAtAnother` | The link fails a stalled upload after 50 ms, as the transport does. The repetition sends at least, and not exactly, the same bytes. |
| `LaggingLenderTest.AThrottledEvacuationWithWritersKeepsTheBandwidthDelayProductInFlight` | None: the link's window decides |
| `RecordExpiriesTest.BeyondTheMemoryBoundAddStoresAfterALongOutage` | `RemoteExpiryTest.AddKnowsEveryExpiryDuringAnOutage`, which is stricter |
| The mutation of `max_stored_bytes` | One of a record's length in the directory |

`tests/remote_tier` compares directories and copies with models, on one thread and on four. Each of the seven new mutations makes it fail. The version check of a
job's read was not detected at first, because the fake network delivers in order, and got a test of its own.
