# B11: a drain outlasted its notice

Found by an independent tester (a model). `drain --notice 2s` took 45 s when the pages were already under notice.

**Cause.** A drain only added notices for pages that had none. An earlier recall's notice is extended by each returned page.

**Fix.** The drain has a deadline of its own, at which it recalls whatever is lent. A drain without notice is the same case. It costs nothing.

**Test.** `RecallNoticeTest.DrainEndsOnTimeIfThePagesAreAlreadyUnderNotice`.
