# B10: a lender that was paused for 3 s of every 10 was never left

Found by an independent tester (a model).

**Cause.** A suspicion counted as at most 200 ms, so that one outage would not move a tenant's items. With a decay of 10 s, long
outages every 10 s never reached the threshold.

**Fix.** A suspicion of more than 0.5 s makes the lender slow if its excess is over 5% of the time since the previous such one. Counting
every suspicion in full was rejected: one pause of 0.6 s would have emptied a healthy lender.

**Test.** `LinkControllerTest.LenderIsSlowIfLongSuspicionsRepeat`.
