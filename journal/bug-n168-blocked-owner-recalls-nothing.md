# N168: an owner whose writers were blocked recalled nothing

Found by a developer (a model) while checking N156's fix.

**Symptom.** A neighbor held an owner's empty pages, and the server that offered idle ones was paused. In 6 of 15 unpaced fills, a
write waited for over 200 ms, and the owner lost 96 to 256 of 27,000 carts that fit its size. It also did so before N156's fix.

**Cause.** A tenant recalls pages and ends notices only while it grows. If it ran full while a request still counted as space, its
writers waited (N138). They stored nothing, so it no longer counted as growing when that request became overdue.

**Fix.** A full tenant with a waiting writer counts as growing.

**Cost.** None measured.

**Tests.** `FillRateEstimatorTest.AFullTenantWithAWaitingWriterIsGrowing` and `LentPageWaitTest.UsageShowsAWaitingWriter` use the
new interface. On real processes, no cart was lost in 15 runs, and no batch of writes took over 40 ms.
