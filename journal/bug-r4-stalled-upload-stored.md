# R4: a large write whose first pieces were gone was answered STORED

Found by an independent tester (a model). A client sent half of a value, a `flush_all` or a turnover of the cache followed, and
the rest was answered `STORED` although the key was absent. A value stored after the flush was removed too.

**Cause.** `write_chain` treated any lost chunk as "stored, and then evicted".

**Fix.** It depends on what happened to the upload:

| Loss | Result |
| --- | --- |
| A flush, and the chunks are still in local memory | They are copied, and the value is stored. |
| A flush, and they are not | A plain `set` began before the flush, so it takes effect before it and leaves a later value alone. Other commands fail. |
| Eviction | `SERVER_ERROR out of memory storing object`, and the old value is removed |
| A lender's failure | The replies of an item that the lender has lost, since its trouble must cause no error |

An error for every case would have been shorter. But a flush during a large set is ordinary, and `SERVER_ERROR` makes
spymemcached fail over. The sibling for compressed values, a flush between compression and store, now compresses again.
A copy that the server makes itself is started again, at most three times if it is evicted.

**Cost.** One more copy of a value that a flush interrupts.

**Tests.** `LargeValueTest.AnUploadThatAFlushInterruptsIsStored`, `ASetWhoseUploadAFlushDestroys*`, `AWriteWhoseUploadIsEvicted*`
and `UploadInProgressOutlastsAFlush`.
