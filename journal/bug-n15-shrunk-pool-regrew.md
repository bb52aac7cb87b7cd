# N15: a shrunk pool became resident again

**Found by** an independent tester (a model). After a reload from 1 GiB to 400 MiB, resident memory rose by 8 MiB every 10 s.

**Cause.** The arena asks for huge pages, so khugepaged refilled each discarded page that shared 2 MiB with a used one.

**Fix.** A discard withdraws the request up to the discarded page. Marking only that page would split the arena into a mapping for each
range, and a large pool would reach `vm.max_map_count`.

**Cost.** Existing huge pages stay, but pages in that range that a later reload adds are small.

**Test.** `test_discarded_pages_are_not_refilled_as_huge_pages`.
