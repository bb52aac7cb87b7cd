# C4: tenants exceeded an accepted `ulimit -v`

**Found by** an independent tester (a model). Ten tenants aborted in plain traffic, and a reload that added tenants passed its dry run
and then ended the server or applied in part.

**Causes.** Each tenant maps a table of 16 MiB that the check omitted. A reload's check also ignored the address space that the pool
reserves for growth, and that reservation took the part that trainings had been allowed.

**Fix.** The check counts 18 MiB for each tenant after the first, and the pool's reservation, which leaves the trainings their part.
Before a reload changes anything, it maps the space of its new tenants on trial, since removed ones hold theirs until they have stopped.
Under a limit, stacks take 2 MiB and not `ulimit -s`, which leaves more slack.

**Cost.** A server with several tenants needs a higher limit to start.

**Tests.** `test_many_tenants_leave_address_space_for_their_buffers`, `test_reload_that_exceeds_the_address_space_is_rejected_whole`.
