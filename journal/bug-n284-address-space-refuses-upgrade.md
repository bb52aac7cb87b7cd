# N284: upgrades and moves failed under an accepted `ulimit -v`

Found by an independent tester (a model). With 8 tenants of 32 MiB under 900 MiB, 10 of 10 upgrades failed with "Resource temporarily unavailable". No item was lost.

## Cause

`run_state_tasks` starts a thread for each CPU, and its calls are nested three deep. The validator also kept the default stacks and a malloc arena for each thread.

## Fix

Under a limit on address space, all calls share 8 threads, and a call that gets none runs its tasks itself. The validator conserves address space as the server does.
A shared limit for every server was rejected: a small tenant could take the threads that the largest needs, and lengthen the pause.

## Cost

Under such a limit, a state is saved and restored on at most 8 CPUs. The tester's server pauses for 41 to 65 ms. A large one was not measured.

## Test

`test_many_tenants_are_upgraded_within_the_address_space`.
