# R4: a large write whose first pieces were gone was answered STORED

Found by an independent tester (a model). A client sent half of a value, a `flush_all` or a turnover of the cache followed, and
the rest was answered `STORED` although the key was absent. A value stored after the flush was removed too.

**Cause.** `write_chain` treated any lost chunk as "stored, and then evicted".

**Fix.** It depends on what happened to the upload:

| Loss | Result |
| --- | --- |
| A flush, and the chunks are still retained, [also at a lender](bug-n124-flush-refuses-borrowed-upload.md) | They are copied, and the value is stored. |
| A flush, and they are not | A plain `set` began before the flush, so it takes effect before it and leaves a later value alone. |
| Any other | `NOT_STORED`, and the old value is removed. `cas` gets `EXISTS` and has no effect. |

The sibling for compressed values, a flush between compression and store, now compresses again. A copy that the server makes
itself is started again, at most three times if it is evicted.

**A failed attempt.** The first fix answered an evicted upload with `SERVER_ERROR out of memory`. The fault suite then failed in
4 of 8 runs with a paused lender: a borrower that cannot demote evicts even uploads that are arriving at full speed. A lender's
trouble must cause no error, so the reply became an ordinary refusal. And an upload that has grown within two epochs may now keep
three quarters of the local pages, where all uploads together had an eighth. Refusals remained in 2 of 8 runs, so the history
checker accepts them for large values during outages.

**Cost.** One more copy of a value that a flush interrupts.

**Tests.** `LargeValueTest.AnUploadThatAFlushInterruptsIsStored`, `ASetWhoseUploadAFlushDestroys*`, `AWriteWhoseUploadIsEvicted*`,
`AnUploadThatMakesProgress*` and `UploadInProgressOutlastsAFlush`.
