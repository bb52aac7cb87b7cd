# N64: finished read-backs held the buffers that uploads needed

Found by an independent tester (a model), and by a developer (a model) while checking N59.

**Symptom.** One client overwrote 300 MB of values in a tenant with 700 MiB reserved at one lender. Every few seconds a set took
over 200 ms and evicted live items. Separately, a tenant that had to give up local pages stopped releasing them for good, so their
owner lost items (N59).

**Cause.** A finished read-back keeps its transfer buffer until the cleaner has a free local slot. A free slot needed an upload,
and the read-backs held all the buffers that one lender may have. Only a waiting writer's timeout ended the deadlock, by evicting.

**Fix.** Reads use only half of the buffers, and do not count against their lender's writes. A first guess, that the cleaner
waited for the upload of the segment that it was cleaning, changed nothing.

**Cost.** One lender has at most 2 MiB of read-backs in progress, not 4 MiB.

**Test.** `TransferBufferPoolTest.ImagesThatAwaitTheCleanerLeaveBuffersForUploads`. On an overloaded machine, 7 of 8 runs of the
overwrites then had no stall and no eviction, and one had one stall, which was not traced. No release stopped in 9 runs, but in 2
it was slower than the owner's fill of 5 MB/s.

With reads taking buffers as writes do, the test fails.
