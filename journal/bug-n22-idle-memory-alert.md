# n22: `MemtideIdleMemoryLow` fired on an empty fleet that does not lend

Found by an independent tester (a model).

**Symptom.** In the modes `local` and `off`, and during a drain, a server exports no idle memory, so the alert's ratio was 0.

**Cause.** The rule divided by the pool of every server.

**Fix.** The new gauge `memtide_may_lend` restricts the divisor to the servers that may lend. Without any, the ratio is NaN and
the alert is silent.

**Test.** The last two cases of `tests/admin/alerts_test.yml`
