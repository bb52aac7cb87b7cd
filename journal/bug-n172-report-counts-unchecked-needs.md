# N172: `report` counted the needs of shards on 0.2.0, however short their history

Found by an independent tester (a model).

**Symptom.** With one shard on 0.2.0 and 15 s of history, a tenant of 96 MiB had the advice `unknown` but a need of 39 MiB, and the
header said that 57 MiB could be removed.

**Cause.** The server replaces the need with the size when its history is too short. One of 0.2.0 does not, and the command added its figures.

**Fix.** A shard whose document lacks `has_enough_history` needs its size, in every hour.

**Test.** `SizingReportTest.ShardOfAnEarlierReleaseNeedsItsSize`. It failed without the fix.
