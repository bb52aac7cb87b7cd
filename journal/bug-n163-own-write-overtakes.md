# n163: a loader's own earlier set overtook its later one

Found by a tester (a model), as a regression of n120's fix. A lone client streamed 60,000 sets in blocks that ended within a request, repeated 100 of its keys, and half-closed. Most of those got `NOT_STORED` and were deleted.
After 400,000 sets, so did a key that nobody had written.

**Cause.** While a request is incomplete, the poll of the connection's previous request does not advance. `RetiredWrites` kept no writer, so the connection's own writes since that poll counted as another's.

**Fix.** A retired write keeps its descriptor, unless it stands for two connections' writes. The dropped writes keep the latest one's descriptor, and the latest poll of all others.

**Rejected.** Advancing that poll with each executed request. A delayed pipeline can arrive in several parts after the newer write, and the first would then date the others too late, which brings back old values.

**Cost.** A write still takes 8 bytes, so its age has 16 bits. In a block that spans more polls, it is rounded to a later poll, by at most 1/32,768 of that span. Descriptors from 65,535 count as another connection's.

**Limit.** Such a stream counts as idle for the limit of n142: other connections' 250,000 writes during it still refuse its last sets, and so can fewer that are dropped among its own. See also bug-n180-second-loader-overtakes-itself.md.

**Tests.** `DelayedWriteTest.OwnRetiredWrite*` and `OwnDroppedWrites*` failed without the fix. `RetiredWritesTest.NoWriteOfAnotherConnectionIsForgotten` checks the other direction.
