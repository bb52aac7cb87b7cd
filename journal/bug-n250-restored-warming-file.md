# n250: a restored state directory resumed a warming that had ended (partly open)

Found by an independent tester (a model). The backup was taken during warming, warming ended by itself, and the backup was restored. An overwritten and a deleted value returned.

**Cause.** Only the local file had the end.

**Fix.** The server makes its [markers](bug-w113-warming-without-its-record.md) stale as soon as the source answers, with an attempt each second. That alone failed the tester's script in 4 of 6 runs, which stops the server as the link heals.
So a shutdown, and a reload that removes `warm_from`, make one more attempt.

**Wrong turn.** That attempt was a `set` at first. Another tenant of the source took it for a client's write, and discarded its copies.

**Cost.** A connection a second while the source is gone and `warm_from` is still set, and up to 1 s at a shutdown if it is silent.

**Still open** if the source answers no attempt before the restore. The source and the file then have the same bytes as after a crash, from which warming must continue.
Likewise if the end was a start without `warm_from`, and the configuration is restored too while the source still runs.

**Tests.** `test_restored_file_does_not_revive_*`, and `test_source_that_the_lost_server_never_reached_*` for what is open.
