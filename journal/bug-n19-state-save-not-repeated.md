# N19: a failed write of the state file was never repeated

**Found by** an independent tester (a model). A drain, a reservation and the members were lost in a restart, long after the disk had recovered.

**Cause.** Nothing recorded that a state was unsaved.

**Fix.** `StateStore` keeps it, and writes it again every 10 s and at a shutdown.

**Test.** `test_failed_state_write_is_repeated_at_the_shutdown`.
