# n160: a short pause of the only idle server cost a reload's borrower its items (partly open)

A lead of an independent tester (a model), who lost 79% in one run. A reload shrank a lender while the only idle server was paused for 3 s.
Two reruns lost 32,608 and 6,656 of 75,000 items. A pause of 1 s, a paused borrower, and SIGTERM in place of the reload lost none.

**Cause.** A reload's notice was `lease_term`, 5 s, and a borrower reserves up to half of a notice for vacating the pages. With 237 MiB it gave up
after 2.5 s, and evicted faster than the replacement came.

**Fix.** The notice lasts until 1.8 times `lease_term` after the reload if the offers have idle pages for at least half of what the reload needs, and no tenant is below its floor.
With a healthy idle server the reload ends as soon as before. Pauses of 3 s lost nothing in nine of nine runs.

**Failed attempt.** The first version also lengthened the notice for a floor. A new tenant that filled meanwhile recalled further pages beside those
under notice. With the idle server paused for good, its borrower kept 16,136 items instead of 27,875.

**Other lengths.** The fault simulator requires a complete reload 10 s after the faults end.

| Notice | Fault simulator | Runs with a loss after a pause of 3 s, on a busy machine |
| --- | --- | --- |
| 2 terms | Violations with seeds 132 and 353 | 1 of 11 |
| 1.5 terms | A violation with seed 932 | 0 of 6 |
| 1.5 terms, counted from the reload | None in 4,000 seeds | 6 of 11, at a higher load |
| 1.8 terms, counted from the reload | None in 10,000 seeds | 0 of 9 |

**Rejected without building it.** Vacating later, by the measured rate alone, gains at most 1.5 s, and turns evictions of the oldest items into random losses if the rate falls.

**Cost.** If the offered pages cannot be had, the pool shrinks up to 4 s later, and the server lends nothing meanwhile.

**Open.** A reload that raises a floor or adds a tenant can still have the short notice. A pause of nearly 5 s is also too long for a large lease:
with a notice of two terms, one of two runs with 4.8 s lost 58,900 items, since the borrower gave up after about 5.3 s.

**Tests.** `ReloadNoticeTest.OutlastsAPauseOfTheOnlyIdleServer` and `ModeChangeNoticeTest.*`, which failed without the fix.
`ReloadNoticeLengthTest.*` and `ReloadNoticeTest.EndsWithinTwoTerms*` fail with the other lengths. The table's seeds now give other scenarios.
`ReloadNoticeTest.OutlastsThatPauseAfterARaisedFloor` is expected to fail.
