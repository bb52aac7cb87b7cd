# L111: an upgrade with a full or stalled state disk ended or froze the server

Found by an independent tester (a model). With a full disk and a warming tenant, the new program failed after the commit, its empty start failed too, and the process exited.
With a stalled disk, all clients waited for 20 s, the tenant lost 62% of its items, and the command exited with 0.

**Cause.** The new program ran the start's code, which rewrites the warming file and fails if it cannot. And the old one ignored the timeout of its last write, although `execve` waits for every thread that is inside a write.

**Fix.** The handover now has the warming records, the usage history and the host name, as added fields of format 2. The new program reads no file of the state directory, and rewrites the warming file in the background.
It carries the durable records only: no write has bypassed a source whose end is not durable. After 0.4.0, which passes none, it reads the file, and a source without a record has ended.

Before the pause, `BackgroundWriter::pause_writers` waits up to 5 s for the writes of all files, and holds new ones back until the `execve`. Checking the one timeout would have left the other writers, and any write that starts after the check.
An end of warming that cannot be saved also refuses the upgrade.

**Cost.** Measured with the tester's scripts: no item is lost in either case, and the longest get beside the stalled disk takes 10 ms. A disk that needs over 5 s for a write now refuses an upgrade.

**Tests.** `test_upgrade_host.py`.
