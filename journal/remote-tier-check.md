# Check of the remote tier's redesign

An independent search for wrong answers, crashes and hangs in the [copies and directories](copies-and-directories.md), the
[commands](commands-on-the-directory.md), the [transfers](pulled-transfers.md) and the [planner](space-planner-and-jobs.md). The machine's load average was 60 to 190.

## Bugs

All are fixed. Reading found three, a random search on a `CacheHarness` two, and load on real processes only the crash.

| Bug | Cause | Fix | Test |
| --- | --- | --- | --- |
| Index entries outlast their segment's id | A recall came between a job's check of a segment and its review of the directory. The review skipped the records. If a client held a chain there, it marked them dead, and `LostSegments` removes only the others. | A review of a segment that is not live marks nothing | `TransitionTest.ARecallDuringAReview*` |
| A get applies the expiry from before an acknowledged `touch` | `drop_local_copy` set the state and then hid the local copy. A touch in between changed only the directory. The reverse order would make a `set` miss its key's entry. | Both change under the segment's mutex, which the touch takes | `TransitionTest.ATouchInTheDirectory*`, which needs two CPUs to fail |
| A release of local pages never ends | With remote garbage and no slot to compact it, the planner evicted only local segments, newest items included, until directories held all the remaining slots. 30 of 36 combinations of sizes stopped. | Beyond the directories' limit, both tiers are evicted by deadline | `LocalReleaseTest.*` |
| Remote compaction never ends | Only the first source was checked for an earlier failure. With a damaged record in a later one, each job copied the previous job's partly filled output again. | A segment that has failed is a source only when it ranks first, and is then fetched | `DamagedSegmentTest.*` |
| A worker crashed in `~Connection`, in 1 of 37 runs. 29aa4e5 has the same code. | `close` leaves a socket in an epoll set while another thread polls it in a second set. A test program got 57 such events in 200,000 closes. | The socket is removed first | With the front end's tests |
| A cleaner waits for its own source | It counted the clean segment that it had claimed as a slot about to be freed | It leaves claimed ones out | None: it was never reproduced |

## Runs

Most runs used a temporary patch: a job thread for each 48 slots, all threads in demand, and sleeps of up to 2 ms around job steps, between a directory's listing
and its review, and before commits.

| Load | Runs | Result |
| --- | --- | --- |
| An independent history checker under random faults, with pages of 32 KiB to 1 MiB and 4 to 8 workers | 13 in release, 17 with TSan and 7 with ASan: 37 million operations, 343 faults | No wrong value and no sanitizer report. One crash, and one run with misses (below). |
| `faults.campaign`, `faults.small_tenants` | 5 and 1: 38 million operations | No violation. A sixth campaign failed on its own pause (below). |
| A second independent checker, with compressible and large values | 2: 2.4 million operations | No violation |
| Removal of a borrowing tenant, or SIGTERM, during a drain, a recall or a lender's pause | 28 rounds with ASan, 13 with TSan | No report or hang |
| The random search | About 3,000 seeds on one thread, 300 on five, and 300 with TSan | The two hangs |

The search draws the page size, both tiers' sizes, the values, the rate of trades, the number of jobs and the limit of transfer buffers. It checks replies with `ModelTest`'s model,
fails if a request waits 3 s without help from a trade, and ends with releases and a flush that must leave nothing.

## Other findings

- **The fault suite's tenants hit half as often,** until the [planner](space-planner-and-jobs.md) was changed for it. `RacingFleet` without faults, at about 20,000 operations a second, hit 21.7% and 21.6%, against 42.9% and 42.8% at 29aa4e5, with twice the evictions
  (measured in pairs at 838cb67). All sampled evictions bypassed the network, beside 1,400 free leased slots and with 25% to 40% of garbage in a segment. Of 320 local slots, 180 held metadata and 40 were the reserve.
- One run under ASan had unexpected misses: a tenant of 72 MiB with a floor of 64 MiB held 54 MiB, and 24 keys missed at a read timeout. So a busy cleaner can leave items that fit the floor only at a lender.
- The second checker found no violation, but its two runs fell short of its coverage: 39% and 42% of the hits were remote instead of half, and a tenant had two dictionaries instead of three.
- A remote compaction that gets no read buffer has already created its outputs. Freeing them makes maintenance poll, so it reviews the same directories until a buffer is free. That costs only CPU,
  but never ends if the pool is smaller than one job's outputs and reads, as a `FakeNetwork` with 8 segments was.
- `faults.campaign` can pause a home server for over a minute and then fail on its connections: `reserve_memory` ends with a command that waits for the paused server.

## Replaced tests

| Test | Verdict |
| --- | --- |
| Those that now wait for a lender with `cas`, `md C`, `append` or `incr`, and five `LargeValueTest`s with `prepend` | As strict: the same bounds on the commands that still read or copy |
| `test_commands_during_a_long_pause`, `AddKnowsEveryExpiryDuringAnOutage`, `ALenderWithASlowLinkTakesFewSegments`, `TransfersContinueAfterTheirFirstWindow`, `FreeLocalPagesReplaceReleasedRemoteOnes` | Stricter |
| The history checker | Stricter for `add`, `replace`, `delete` and `touch`. **Weaker** for `md I`, which it let remove its item in an outage when this check was made. |
| `DamageDuringAMoveLosesOnlyTheDamagedRecords` | **Weaker:** up to 25 misses instead of none, each a counted checksum failure. It follows from moving ciphertext unverified. |
| The fills of `WriterWaitTest` and `LaggingLenderTest` | **Weaker** on a link that is not congested: rule 5's share instead of no wait. As strict on a congested one. |
| `ATenantBorrowsSixteenTimesItsSize`, `ItemsThatAreBeingReadStayLocal`, `AFullTenantReleasesItsOldestPages*`, `LocalItemsTakeNoSpace*` | **Weaker** by the directories' memory: values 23% larger, 10 and 3 more local pages, fewer items |
| `ASetAfterFlushingAFullIndex*` | 90 sets need no further segment, so it checks less. The property holds: with 470,000 entries, a set waited 2 steps, and the sweep took 66 more. |
| `SilentLenderDelaysOnlyThePagesThatAreNotExpedited`, `RareBurstsOfOtherWrites*`, `start_evacuation` | As strict: only the premises changed |
| `AStalledUploadIsRepeated*` | Slightly weaker: it no longer bounds the repeated bytes from above |
| `ImagesThatAwaitTheCleanerLeaveBuffersForUploads` | **No replacement**, although a fetch still holds its buffer while it waits for a slot. The search found no stall with 8 buffers for each output. |
| `AThrottledEvacuationWithWritersKeeps*` | No replacement: its mechanism is deleted |
| The tests of a silent lender's buffers and of throttling | As strict. They add a late write and the buffer's release. |
| `CompressionTest`, and the dictionaries' `ModelTest` | As strict, after they make the tenant compress |
| `test_gets_miss_at_the_deadline*` | Weaker once the lender is suspect: one overdue read instead of one for each miss |
| The mutations | Each old one has a counterpart. They were read, not run. |
