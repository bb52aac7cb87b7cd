# n112: `ms MA N` could loop for a lender's whole outage

Found by an independent tester (a model). One of two lenders was paused for 3 s. About 25 of 9,000 `ms` commands with `MA` or `MP` and `N` waited until it
returned, and both workers were busy meanwhile. Plain `append` was not affected.

**Cause.** A concatenation examines only the chunk that its copy needs next. When that chunk was unavailable, the command started a copy of its operand
alone, which discarded the first copy. The next attempt therefore examined the first chunk, found the item, and started the first copy again.
A fenced or damaged chunk behind a readable one led to the same loop.

**Fix.** An attempt that has found the value unreadable and cannot finish removes the item, under the same lock. The tester's scripts show no slow command
in 13,450 (pause) and 18,519 (cut).

The other restarts of a command were read for the same mistake. Their lookups do not depend on the copy, and their reads are limited to 32 rounds.

**Cost.** None: the command was about to replace that item.

**Tests.** `RemoteTierTest.AVivifyingConcatenationReplacesAValue*`, which fails without the fix, and `test_vivifying_append.py`.

**The process test had been weakened.** Its bound of 2 s of real time was dropped as a precaution against a loaded machine, and came back on `ObservedClock.seconds`, which counts
at most 3 ms for each round trip to the workers. A worker that slept for 4 s passed that. The bound is now on real time again, less the time that the server's threads waited for a CPU and the test did
not run. The former lease of 5 s and pause of 3 s are back, beside the case with a lease of 20 s. The operands are made before the pause, since that work delayed the clock's thread.

| Mutation, on a machine with 2 to 4 runnable threads for each CPU | Cases that fail, of 2 |
| --- | --- |
| A worker sleeps for 4 s | 2 |
| It sleeps for 2.5 s | 2 in one run, and 0 in a run under more load |
| It loops for 4 s | 2 in one run, and 1 in a run under more load |
| The fix is removed | 1, with the lease of 20 s. In the pause of 3 s, most of the loop counts as a wait for a CPU. |

Without a mutation, the longest command in 26 runs took 0.26 s of real time. A first attempt added the workers' unresponsive time to `seconds`, and missed a sleep of 2.5 s: under load `seconds` decreases.

The clock's other users had the same gap. `test_wait_bounds.py` now also bounds `unresponsive_seconds`, and its tests fail if a worker sleeps for 1 s, or for 6 s under the bound of 5 s.
`test_slow_evacuation.py` no longer skips a loss for time in which a worker was blocked by something other than the scheduler.
