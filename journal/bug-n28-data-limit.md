# N28: `ulimit -d` prevented the start

**Found by** an independent tester (a model). Under a limit of 4 GiB, a pool of 16 MiB failed with "cannot map 135228555264 bytes".

**Cause.** The pool reserves the machine's memory for its growth, and that limit counts every private, writable mapping.

**Fix.** It is treated like `ulimit -v`. `vm.overcommit_memory = 2` should refuse the reservation likewise; that was not tried, and
setting either limit avoids it.

**Test.** `test_starts_under_a_data_limit_and_names_it_in_a_rejection`.
