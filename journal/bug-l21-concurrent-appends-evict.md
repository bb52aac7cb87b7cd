# L21: concurrent appends to one large value evicted other items

Found by an independent tester (a model): 200 clients and one value of 900 KB cost 20 to 36% of a tenant's other items.

**Cause.** Each append that waited for space held a partial copy in the log, and started again whenever another succeeded.

**Fix.** `CopyLeases` lets one connection at a time copy a chain. Its first version had a timeout of 250 ms and no order,
which caused N50.

**What remains.** Each append still copies the value. In the tester's script, on a busy
machine, no item was lost, and the slowest of 1,132 appends took 4.3 s. Extending the chain in place would avoid the copy for
`append`, but not for `prepend`, and needs a rule for merging small chunks. It was not built.

**Test.** `LargeValueTest.ConcurrentAppendsToOneValueEvictNothing`.
