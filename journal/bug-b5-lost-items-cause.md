# B5: a crashed lender's items were not counted as `lender_lost`

Found by an independent tester (a model). An application that refilled them at once made them count as `replaced`.

**Cause.** The items counted as lost only once the lease had ended, 8 s after the crash.

**Fix.** A confirmed crash (see [W5](bug-w5-fenced-read-unavailable.md)) is the cause of their misses and removals at once. The
tester's script then counted 24,320 of 24,448; the rest were refilled before the first probe.

**Test.** `LenderOutageTest.ItemsOfACrashedLenderAreAbsent`.
