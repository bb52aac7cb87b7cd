# n180: a second loader of the same keys overtakes itself (open)

Found by a tester (a model). One connection set 150,000 keys. A later one streamed the same keys in blocks that ended within a request, repeated 100 of them, and half-closed. About 65 got `NOT_STORED` and were deleted. It never gives an old value.

**Cause.** When `RetiredWrites` is full, it merges the earlier connection's write of a key into the loader's own. The result has the loader's poll and no writer, so it overtakes the loader's next write of that key.

**Not fixed.** Merging only the writes of one descriptor was considered, and not built. Repeated writes of few keys from several connections would then fill the list again, which is the case that n142's second fix removed:
it trades one refusal for another. Keeping both polls needs more than the 8 bytes of a write, which lowers the same limit.

**Test.** `RetiredWritesTest.WriteBeforeAConnection*` is expected to fail.
