# n184: a drain does not count the items lost at a crashed replacement

A lead of an independent tester (a model). The server that took over a drained lease crashed during the drain. In three runs of the test, `lost_items`
was 210 to 424, while the borrower had lost 1,474 to 1,828.

**Cause.** `count_removed_items` adds a borrower's recalled and evicted items. The status has no count of those removed as `lender_lost`.

**Not fixed.** No fix was built, for lack of time. Adding that counter is not enough: it rises only when the lease ends, which may be after the drain,
and it includes the crashes of lenders that have no part in the drain.

**Test.** `test_drain_counts_the_items_lost_at_a_crashed_replacement` is expected to fail.

**Fixed** by the loss records of [a later change](recall-at-production-size.md#drains). The test is now ordinary.
