# N20: `ulimit -f` ended the server

**Found by** an independent tester (a model). A write of the log or the state file beyond the limit raised SIGXFSZ.

**Fix.** The server ignores the signal, so the write fails as on a full disk.

**Test.** `test_file_size_limit_fails_only_the_write`.
