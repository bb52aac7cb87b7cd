# n251: an oversized set at a warming source kept the old copy

Found by an independent tester (a model). Before the cutover, memcached refused a set and removed the key. The tenant then returned its copy.

**Cause.** Such a set does not count in `cmd_set`.

**Fix.** `store_too_large` and `store_no_memory` count as writes. It costs nothing.

**Test.** `test_refused_set_at_the_source_*`.
