# Continuous integration

`.ci/run` builds four times (release, ASan with UBSan, TSan, fuzzers), runs clang-tidy on every file, and runs the tests of three builds.
For 0.3.0 that took 30 minutes on 32 cores. Each build had a fifth of the cores, every test waited for clang-tidy, and pytest had 3 workers for each build.

## Where the time goes

Measured in CPU seconds, on a shared 32-core VM at a load average of 20 to 90. The tree had 415 to 440 source files.

| Step | Build | CTest | pytest |
| --- | --- | --- | --- |
| Release | 1,800 | 230 | 950; the tests' durations add up to 1,800 s |
| ASan and UBSan, with the fuzzers' coverage counters | 2,200 | 1,870 | 2,870 |
| TSan | 1,730 | Not measured in full | About 90 for each test of a racing fleet, which takes 18 s on 6 free cores |
| Fuzzers | 1,020 | 130 | |
| clang-tidy 22 | 1,190 | | |

So a run is bound by CPU time, and the tests need as much as the compilers. A process test uses half a core on average in the release build. A racing fleet uses up to five with TSan.
On two CPUs that other jobs also used, `make test` passed in 16.5 minutes after its build, in one run: 232 s of CTest and 760 s of pytest.
The largest compiler process had 649 MiB, which set the allowance of 1 GiB for each job.

## Options

| Option | Gain by itself | Verdict |
| --- | --- | --- |
| clang-tidy 22, which skips the declarations in system headers | Three files took 15.5 s instead of 58 | Taken |
| Compilers with `SCHED_IDLE`, each build with all jobs, and the tests beside them | No core is idle while a build remains, and the tests preempt the compilers | Taken. Ninja 1.11 has no jobserver, so the kernel is the job pool. |
| One pytest worker for two cores, and no batches | 17 workers instead of 3 on 32 cores, and 2 instead of 1 on 2 cores | Taken |
| The fault tests first | Avoids a long tail, but 17 racing fleets would need 80 cores with TSan | Replaced: they are mixed with the first 60% of the others, in a fixed order |
| The two longest process tests first | Not measured by itself. With TSan they take 208 and 225 s of a suite of 310 s. | Taken |
| No TSan for seven named suites with one thread | Single tests of `CapacityTest` took up to 68 s under load | Replaced by the next: the list missed most such tests, and had the upgrade tests of the model, which do start threads |
| No TSan for any test that took 0.1 s in another build of the same run and started no thread or process | About 400 tests, with 2,400 of the 4,200 s that TSan's unit tests took in one run | Taken. `__libc_single_threaded` tells. Shorter tests and each test's first seed still run, for the check of lock order; the gain was measured without those seeds. |
| Two seeds of `memtide-sim search` under TSan instead of 20 | 83 s, where 20 seeds exceeded 600 s, both under heavy load | Taken. Each seed has one thread, and ASan runs the 20. |
| CTest gets the release build's durations for the other builds, and starts the longest tests first | Not measured. ASan's unit tests took 144 s, of which 102 were their sum divided by 32. | Taken |
| Another container than `absl::btree_map` for the order of segments | Its iteration and ASan's stack frames took about 40% of two long tests under ASan, by `perf` | Not tried |
| Fuzzers share the ASan build | Saves 1,020 s. But the counters slow two simulator tests by 31% and 57%, which extrapolates to 1,100 to 1,700 s for both suites. | Tried and undone: the added time is on the critical path, and in tests with timeouts |
| One precompiled header for the sanitizer builds | 2.5 to 1.4 s and 3.7 to 3.3 s for two files; about 500 to 1,500 s in all, extrapolated | Not taken. It shortens only steps that run in the tests' idle time. |
| A unity build for each target | Not measured | Not needed for clang-tidy any more. Equal names in anonymous namespaces would break only CI's builds. |

### What the new clang-tidy finds

Version 22 has every check that was enabled in 19. Both ran on a file with planted faults, where 19 made 69 findings of 60 checks, and on two files of GoogleTest, where it made 1,190.
Version 22 made all but seven of these:

- `bugprone-string-constructor` overlooks constructors with an allocator. A custom check in `.clang-tidy` restores swapped, negative and zero lengths, and g++ rejects a length beyond
  a literal. A literal length above 8 MiB is no longer reported.
- `bugprone-forward-declaration-namespace` does not compare an unused forward declaration with the classes in system headers.
- Two findings moved from a system header to the project's redeclaration, and three in GoogleTest's macros and `sizeof` expressions are gone.

## Tolerance of load

The process tests passed with 10 workers at a load average of 90 on 20 cores, and those of 0.3.0 under ASan at 60 to 95. So no real-time bound was removed, and `ObservedClock` stays.
Two timeouts were too near: `test_promises_hold[surge_tenant]` took 82 s under ASan, so the default timeouts of waits, sockets and replies are three times as long with a sanitizer, and unchanged without.
CMake allows a test program only 5 s to list its tests, and now 120 s.

With the new rules for waiting writers, 3 of 16 fault tests timed out under TSan and load, even with 180 s. That was no fault of the tests. The writers' allowance for network waits was also charged for waits
for a CPU, so a starved borrower evicted its items. Its remote share of hits was 0.25 to 0.68, against 0.85 in 0.3.0 with ASan on one core, and the tests wait for 0.5.

## Flaky tests

Two tests failed on a second machine after they had passed on the first. The search for more used three stresses on a 32-core VM at a load average of 60 to 220:

| Stress | Runs | Tests that failed |
| --- | --- | --- |
| SIGSTOP of a random server, or a stall of the test, for 0.05 to 2 s, every 0.7 to 2 s on average | The process tests three times in the release build, and once with ASan | 3 of 617: the slow lender's status, and two of `test_wait_bounds.py` |
| Threaded unit tests on 1 to 24 CPUs, with pauses | 18,000 runs of 259 tests | 2, and 11 whose client did not repeat a call after `EINTR` |
| The TSan build at up to eight runnable threads for each core | Once | 2 timeouts |

The same pauses showed that each upgrade closed a descriptor twice: 4 of 8 runs had an abort, a hang or another connection's reply.

| Test | Cause | Now | Mutation that it fails under |
| --- | --- | --- | --- |
| `test_rolling_maintenance.py` | It counted every miss as a lost item. With pauses, 3,781 of a drain's 3,908 misses had the cause `unavailable`, and their refills evicted 143 items. No item was recalled or lost. | `read_timeout` is 10 s instead of 50 ms or 1 s. The bound and the count of all misses stay, and a failure prints the causes. With the same pauses, 24 of 24 drains kept 100.00%. A delay of reads below 1.7 s no longer shows here. | A move drops one segment in six: 85% and 87% kept |
| `AcceptsAgainAfterDescriptorsRanOut` | UBSan opens a pipe for its first check of a type, on any thread | The linker wraps `accept4`, which fails three times with `EMFILE`. The test now also knows that the failures occurred. The only other test without descriptors is skipped with a sanitizer. | No accept after the backoff |
| `ModelTest.Concurrent*` | See below | The same assertions | |
| `test_read_deadline.py` | It accepted one overdue read after a suspicion | Repeats such a trial on a new fleet, and requires 20 | The deadline is `read_timeout` |
| `test_status_names_a_slow_lender`, `test_a_slow_lender_shows_*` | They read 200 items until a percentile rose. If the first reads were fast, the items moved home, and no later read was remote. | They read with `mg u`, which promotes nothing | The assertions are unchanged |
| `RetransmissionTimeoutTest.*` | Probably, reading `/proc/net/tcp` on a host with many sockets outlasted a probe, so each accepted connection had ended | `TCP_INFO` of the other end, which is in the same process | A minimum timeout of 200 ms |
| `SilentLenderTimesOutAndRecovers` | A probe can end the suspicion before the overdue read is answered, and until then gets miss, as documented | Waits up to 10 s for the hit, and requires no further event | The connection stays overdue. A first version without that bound passed, after the idle timeout of 20 s. |
| Waits for a count of requests, with TSan | Each is a hidden bound on throughput. One test took 20 s at a load average of 80, and timed out after 180 s at 200. | With a sanitizer, the default timeout is multiplied by the ratio of runnable to running time of the test's processes, which is 1 on an idle machine. The release build and explicit timeouts count real time. | |
| `test_drain_of_the_only_lender_*` | It divided by the remote share of one 100 ms interval. Another thread polls the servers' counts, and under load 17 of 1,374 intervals had no poll. | The window also waits for the servers' counts. The bounds are the same. | Not run |
| `RetryFollowsTheWriteOfAConnectionThatClosesInTransit` | It failed on any machine that had been up for 4 hours. A worker's first load sample is divided by the uptime, and the test's sample of 1 h had to exceed a load of 0.25. | An empty sample comes first. 750 of 750 runs passed, with uptimes of minutes, hours and a year. | |
| The history checker | It let `md I` remove an item in any outage, which needs 32,768 marked items | That transition is deleted | |

A reviewer (a model) that did not write these replacements has read and accepted them. It also read these changes, which replicas, the shared pool and the loaders' rule required. None changes a bound.

| Test | Change | Why it is as strict |
| --- | --- | --- |
| The short outages, the stopped lender, and three cases of `EndToEndTest` | `replicas = "off"` | A replica would hide the loss of the only copy, or count as an upload |
| Two cases of `MarketPolicyTest` | A larger sale | First copies are spread, so the smaller one no longer drained a donor, which both require |
| The drains of `SlowReplacementTest` | 3 and 12 idle servers | The case with 3 stays |
| `AFastWriterWaitsForNoCompression*` | A get before each set | Loaders now wait for compression, and `CompressionWaitTest` covers them |
| `ModelTest` | A refused large `add` needs a counted store without memory | Each refusal now needs that evidence. Interleaved connections, which had none, may have it too. |
| Resident memory | Includes `RssShmem` | The pool is a memfd |

The two bounds of `test_wait_bounds.py` stay. They omit waits for a CPU, and the time in which the process is in the state T, which a blocked worker never causes.
With a SIGSTOP of 0.6 s both failed before, and both now pass, also with 2 s.

Under TSan at a load average of 170, nine batches of a history got no reply in 90 s. Two such fleets on one shared CPU had the same throughput, about 250 requests a second, and never stopped,
but single batches took up to 19 s. So the cause is probably that tail. With a sanitizer, the reply timeout is now multiplied by the servers' CPU slowdown, at most by 5.

`CartsThatOutrunTheLinkDelayNoGets` is deterministic, but 2 of 32 seeds exceed its p99 of 200 ms: seed 17 has 203 ms, and seed 8 has 864 ms with a stall of 310 ms. The cause was not found. Its seeds and bounds stay.
At 93008d97, after the planner stopped waiting for the slowest lender, all 32 seeds pass.

### The model test's unreleased pages

One thread with short histories reproduced it for 7 of 3,160 seeds. No page leaked: in each case, further steps released them all.

- In six, a step gave the jobs' spare slots back to a waiting writer, and returned `kPolling`, at which the harness stops. A server lost one poll interval. That step now returns `kWorking`.
  The first fix compared with the count of the latest plan, so a refused job that took the slots made maintenance spin. Only the concurrent tests showed that, and they had not been run.
- In one, a transfer had failed before the faults ended, but was found after the test's last advance of time. So its retry delay of 20 ms never passed. The test now runs a step before that advance.

With the final changes, 3,517 of 3,517 seeds passed, and so did 945 runs of the concurrent test on 1 to 24 CPUs.

## Tests that had stopped checking

The first whole run of the mutation check, and a second review by a model that had written none of the code, found these.

| Test | Fault | Now |
| --- | --- | --- |
| `fault_scenario_test`, without the ledger's floor | Racks and replicas changed every seed's scenario. Only 2 of 200 seeds show that mutation, none of the 40. | `AFloorThatIsRaisedDuringARelease*` fails. The simulator fails without the configured floor. |
| `NoticesEndWithinTheSettleTime` | Likewise: with a notice of two terms, 1 of 400 seeds fails, and not 132 or 353 | `ReloadNoticeLengthTest` checks the length |
| `end_to_end_test`, without the exemption of fills from waits | It passed | `NoFillWaitsForACongestedLink*` fails |
| The mutation check | It could not run `test_nonce_reuse.py`, one mutation did not compile, and another makes `cache_test` loop | Fixed, and each test has a timeout |
| Three tests of [lost packets](bug-n137-lost-syn-of-a-read.md), and one of a [throttled owner](bug-n185-slow-uploads-cost-neighbor.md) | Their workloads no longer met the fault | They do again |
| The misses with replicas on a slow link | The bound was 5% instead of 1%. Over 16 seeds the ratio is 1.001, with a standard deviation of 0.85%. | 1% of the sum of 12 seeds, without sanitizers. The fast link keeps 1% for each seed. |
| `test_a_recall_loses_no_item` | It asserts no promotion | Kept: if the holder stalls, a move is as correct. `ADrainPromotesReplicas` runs the same control plane, and `end_to_end_test` fails without promotions. |
| The racing clients on replicas | No flush | `test_racing_clients_see_no_flushed_value_in_a_replica` |

A cross build for arm64 with Debian's compiler and libraries failed, since its larger `std::mutex` made `Segment` exceed four cache lines. With the fields reordered, all programs build without a warning. They were not run, and CI has no such build.

## A review of the tests that changed after dccc26fa

A model that had written none of them read each diff. No bound of a release build is looser.

| Change | Verdict |
| --- | --- |
| Wait bounds omit the state T | As strict: neither a blocked nor a looping worker causes it |
| The reply timeout with a sanitizer | It detects a hang later, by up to 5 times. The release build keeps 30 s. |
| TSan skips long tests with one thread, and searches 2 seeds | No race is missed. But it keeps only a parameter that is named `0`, so it checks the lock order of no long case with named parameters, such as `EndToEndTest`. Accepted. |
| `ReloadNoticeLengthTest` replaces three seeds | Stricter: it checks the length itself |
| The tests of n137 and n185 | Stricter: those of n137 fail if no packet was dropped, and that of n185 writes fills, which do not wait |
| `SuccessiveDrainsInALargeFleet*`, `EvictingTenantTest`, `test_tiny_item_holder.py` | Expected failures now have to pass, with the same bounds. The last passed 10 of 10 runs under load. |
| `AfterARefusalScarcePages*` | As strict. Its lenders now have a session, and a new test covers those without. |
| `ABidNeedsAMarginOverTheStatedPrice` | **Weaker**: it no longer checked that a buyer without a refusal takes two idle pages, and `market_test` passed without that condition. `ABuyerWithoutARefusalTakes*` now fails without it. |
| `is_leased` in the fault simulator | As strict: a lent page with a wrong flag contradicts the model's own record of its borrower. A lease to the server itself is now checked too. |
| `AJobGetsAsManyThreadsAsItDemands` | It requests each further thread, as maintenance now does, and still requires three at once |

`cache_test` fails under the mutations "freeze of a record that is read" and "key comparison of a prefetched entry".

## Tests that 0.3.0 had weakened

| Test | Now |
| --- | --- |
| `HITS_PER_TIMEOUT` | 500,000 again |
| `test_congested_lender.py` | It has no `max_remote` again |
| `NOT_STORED` in `unsteady_clients.py` | The old value must be gone. The test fails if a set that took under 500 ms is refused while no page is lost; a slower one counts as stalled. With no refusal allowed, 20 of 20 runs passed. |
| `test_stalled_writers` | At most 50 of 100 sets may be refused, instead of 99; 17 to 27 were in 20 runs. The same 100 clients must all be stored in a tenant that has space for them. |
| Nagle's algorithm, which passed on one clean trial in five | Two tests, see below |

0.3.0 dated all requests behind a wait by the first, and had 60 clean trials of 60. Pending writes date each by its arrival, and order it after 10 ms. With them, 32% of the trials were clean,
because the last set was retried within 1 ms of its sending. That is a race by the documented rule, so the guarantee is weaker there. The test now retries once the
server reports all 20 writes as pending, and every trial must be clean.

This also showed a bug: the server did not acknowledge a delayed request, so the client's kernel held its next write for 40 to 44 ms. The second test requires that write to be sent within 20 ms in one of 100 trials.
Load can only fail a trial, and without the fix the kernel's timer fails all: 0 of 40 passed, against 19 of 20 with it.

Expected failures are strict if their cause is structural: the memory of chains and of small pages, the crash behind a firewall, and four cases of lowered reservations. The others depend on timing.

## What only a second environment found

- Clang rejected three things that g++ accepts, one of them a deprecated call inside libstdc++'s `std::stable_sort`.
- `std::poisson_distribution` is not thread-safe: it calls `lgamma`, which writes `signgam`.
- As a user other than root, Chromium needs `chromium-sandbox`, and twemproxy cannot open its default log file.
- The benchmark gives memcached as much memory as memtide's processes use. Under a sanitizer that was 66 to 117 MiB
  instead of 21, so a test that expected static memcached to miss failed. It now also compares with trading off,
  and only a sanitizer build skips the comparison with static memcached.
