# N217: a home that was replaced under another name ignored a table that came later

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** The runbook's step for a dead server left the shard without a home.

**Cause.** Only the first start took over a shard from an earlier name, and only if the table was there already.

**Fix.** Any new table takes over a shard whose home had its port on this machine.

**Test.** `test_replacement_under_another_name_takes_a_table_later`. The tester's script holds.

**Cost.** None.
