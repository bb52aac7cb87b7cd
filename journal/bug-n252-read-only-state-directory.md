# n252: a warming server started on a read-only state directory

Found by an independent tester (a model). Once the source was gone, its writes waited for good. Every reload then failed, also for another tenant, while `--dry-run` passed.

**Cause.** The start skipped the write of an unchanged file. A reload required every end to be saved.

**Fix.** A start with `warm_from` always writes the file, and so fails as documented. A reload writes only for a source that it adds or removes.
If the disk becomes read-only later, writes still wait for the durable end, since a restart would otherwise return old values. `--dry-run` writes nothing, so it cannot see that failure.

**Test.** `test_read_only_disk_holds_back_only_*`.
