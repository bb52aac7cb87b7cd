# n127: under sustained loading, the history's Bloom filter saturated (fixed in part)

Found by a tester (a model). 64 loaders that each half-closed after 100,000 new keys lost 482,981 of 38.4 million sets, and 14% of the last ones in a longer run. Eight loaders of 5 million keys lost 446,037.

**Cause.** The filter was freed only when its newest key was older than every pending request, which overlapping loaders never allow.

**Fix.** `AgingFilter` has two halves. A loaded one with keys that nobody needs gets no more, and is then freed. The two loads then lost 46,475 and 339, in one run each on a busy machine.
Until a half is loaded they fill evenly, so a single burst has about the error that it had: 64 loaders with a barrier lost 0 of 12.8 million.

**Open.** The error is now bounded by the keys since the oldest pending request, but one half then holds them all. With millions of them, closing loaders still lose sets. Exact tracking takes
about 20 bytes a key, and the alternative in bounded memory is an old value. Eight generations that fill in turn would do better under sustained load, but by calculation lose keys in bursts that now lose none.

**Tests.** `AgingFilterTest.OverlappingRequestsDoNotSaturateIt`. Expected to fail: `WriteHistoryTest.UnwrittenKeyIsNotOvertakenByAnOverloadedFilter`.
