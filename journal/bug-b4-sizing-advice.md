# B4: `memtide report` advised without evidence

Found by an independent tester (a model).

**Symptom.** It advised shrinking a loop and a tenant of unread carts, advised from 4 s of history, suggested sizes below the
floor, and counted more avoidable misses than misses. Applied, its advice lost 86% of the carts.

**Cause.** The need came from the miss ratio curve alone. That shows no hit for a loop beyond its reach, and none for items that
are still to be read.

**Fix.** Within its size, a tenant needs the pages of the items that it has used within `idle_age`. With less history than
`idle_age` the advice is `unknown`, and the need is the size. No suggestion is below the floor or twice `max_value_size`, so the
advice passes `check-config`. Avoidable misses are at most the misses. The usage file's format is unchanged; hours that an earlier
release recorded keep their old need.

The cost: the report finds less removable memory. A scan or a write-only log keeps its size, and a tenant with the default floor
is at most halved at a time.

**Test.** `SizingReportTest.RecentItemsAreNeededAlsoWithoutHits`, `LessHistoryThanIdleAgeGivesNoAdvice`,
`SuggestedSizeIsNotBelowTheFloor`
