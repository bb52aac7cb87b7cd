# H109: with a full state disk, a file without `warm_from` neither reloaded nor started

Found by an independent tester (a model). This entry covers warming; the placement file had the other cases.

**Cause.** The end of warming must be durable before a write passes, and an atomic replacement needs free space.

**Fix.** If the replacement fails, a text that is no longer than the file is written in place and fsynced. An end always is, since `true` is shorter than `false`. A torn write leaves malformed JSON, which refuses `warm_from`.
Serving without the record was rejected, since a rollback of the configuration would then return old values. Removing the file would end every other tenant's warming.

**Limit.** A file system that copies on write, or is read-only, still refuses that start or reload, and names the file.

**Test.** `test_full_disk_takes_the_end`.
