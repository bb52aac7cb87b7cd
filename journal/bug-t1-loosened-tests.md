# T1: fault tests had been loosened

Found by an independent reader (a model), in the history. Independent testers (models) then found eight tests that the fixes of 0.3.0 had
made weaker. Each former limit or workload was put back and run. None of the failures showed a bug: each is a documented rule that has
replaced an older one.

## The commits

| Commit | What it changed | Verdict |
| --- | --- | --- |
| 5470154 | A bulk load could lose 0.1% | Restored with L1 |
| d4e51d4 | 10,000 remote hits after the flushes got four timeouts | Kept. The count and the checks are the same, and only the required speed fell. |
| d189fb1 | A surge's hits were awaited only after the other faults had healed | Restored. Each 50,000 hits now have a timeout, since the former 500,000 were the cause: they required 8,300 hits a second. |
| 09195a4 | Dropped the mutation "source check of an update" as too rare a race | Restored. `AnUpdateWhoseSourceIsFlushedAfterItsLookupFindsNoItem` flushes from `admit_mutation`, and so detects it every time. The fence's process test had only moved to a mutation of its own. |
| 8687fac | Dropped `frontend_test` as a detector of the failed append | Restored |
| c70cf46 | The model test accepted any truncated value | With one thread, no hit may be truncated. With several, 1% may, since `TestClient` does not follow a chunk that is uploaded after the lookup: one was in a run of all seeds. Its limit of 13 index bytes for each item, instead of 12, came with a new index and was kept. |
| 6a529dc | 200 hits on a full link became 20 | Restored, see below. Its deleted unit tests were those of deleted classes. |
| 14f2b97 | A writer's wait for a silent network grew from 50 ms to 100, and later to 200 | Kept. The clock is fake, and the limit is one wait of the documented length. The wait itself was raised, to lose fewer items. |
| 408f987 | A short outage is compared with the items present before it, at least 500 of 1,000 | Kept. The outage may still lose none. Evictions by the fixture's own writes depend on the machine, and `ASaturatingWriterLosesNothingThatFits` forbids them on a fake clock. |
| 17e0e66 | 50 remote hits of chains became 25; 6 passes of filler instead of 3 | Now 500, as for small values. The filler only prepares the tests, so it stays. |
| 7e4845f | Fewer chains, half as many hot items, 950 of 1,000 remote keys | The first two are restored, and the third already was. |
| ddd5eb9 | 5,000 operations between pauses instead of 20,000; an abandon timeout that grows with the latency | 20,000 again without a sanitizer. The timeout is still 20 ms unless batches take over 3.3 ms. The coverage test's new workload has ten times the share of large values. |
| 0e1fc2e | A stalled line of 3.4 MB instead of 2, and 12 MiB of buffers instead of 6 | 6 MiB again while the line stalls; 4.9 MB were measured. The shorter line is below the documented three quarters of `max_buffered`, and is rightly never closed. |

## The tests that 0.3.0 replaced

| Test | Verdict |
| --- | --- |
| `test_outage_within_the_term_loses_only_evicted_items` excused every `lender_lost` | The checker now counts `invalidated_items` apart, and evictions alone must explain `lost_items`. In two runs without evictions these were 0 and 1, beside 21 and 87 invalidations. A first attempt counted the invalidations by `noreply` commands as losses. |
| `--lender-outages` accepted `TOUCHED` or `EXISTS` after a delete | That is legal, since a silent lender may hold another key with the same tag. The checker now counts `phantom_items`, and the same test bounds them by 0.1% of the operations. |
| `--lender-outages` accepts a refused set over 1 KiB | Still so: the refusal is documented, and a racing client cannot see its cause. The tests of stalled writers bound refusals, and `test_large_sets_in_outage.py` allows a single writer none. |
| `RevokedPageFailsWithoutSuspicion` | Checks an ordinary read again |
| `test_drain_moves_the_borrower_to_another_lender` waits for the replacement | Kept. Its pages are empty, and a borrower now returns those at once. `test_drain_of_the_only_lender_is_replaced_before_any_eviction` has pages with items. |
| `RaisedFloorRecallsBeforeItIsPublished` | Pages with items now have a notice. `RaisingTheOwnersFloorTakesEmptyPagesWithoutNotice` requires the others within 100 ms, local and lent. |
| The scale simulator's `idle_age = "2s"` | With the default the donor's unread writes are protected, so the sale misses 49,165 times. `DefaultIdleAgeLendsEmptyMemoryAndKeepsUnreadWrites` requires that, and the former limit with an empty donor. |
| `test_full_link_sheds_reads_and_loses_no_page` | Requires 200 hits after each borrower has shed reads, and counts only those at a delay of 40 ms or more |
| `test_stalled_writers` | Its refusals depend on the threads' order (18 to 23 in four runs). `OnlyTheUploadsThatDoNotFitAreRefused` has the same load on one thread, and requires 67 of the 74 values that fit; 73 are stored. |

The longer test of the full link then lost 5 pages in one run of about 30, with 14 borrowers. That run's trades were not kept, but 4 of 12 further runs
showed the likely cause. After each drained queue the clients catch up, and a tenant that needs 65 pages borrows up to 339 ahead of that burst. The donor ran
out of idle pages and preempted leases, whose notice of 250 or 500 ms can end before a borrower has returned them over that link. The borrowers now have a
`max_remote` that the donor can meet, and the test also forbids any recall. It passed 19 runs of 19.

## Later replacements that were weaker

An independent tester (a model) found five more. The product passes all five former scenarios. The first four rows were also run on the parent of 72c4b3d,
which has none of their fixes.

| Test | What was weaker | Now | On the unfixed code |
| --- | --- | --- | --- |
| N47's | It did not check that items survive | `test_forced_drain_on_a_slow_link_keeps_recently_read_items` is back. A loss is skipped only if the borrower stalled for over 0.5 s of its notice. | 48 of 1,000 items remain |
| W1's | It did not bound the pipeline's time | `test_pipeline_waits_once_for_many_silent_lenders` is back, with 0.3 s | Fails in 5 of 5 runs |
| N50's | A `read_timeout` of 10 s, and no bound of 5 s | `test_concurrent_appends_to_a_large_borrowed_value_make_progress` is back, and also checks the replies | Fails in 3 of 5 runs |
| N43's | Only unit tests | `test_sets_on_a_full_link_wait_within_the_bound` is back, with 0.4 s | Fails in 5 of 5 runs |
| 907e0b1 | 1 win during an outage instead of 20, and fewer remote hits in two tests | The former counts, in steps with a timeout each. The three racing tenants are back without a sanitizer. One pass of gets must hit over half of the items remotely. | |

N47's test then failed on b022662, with at most 8 items left, until dfdd0d1 limited that commit's minimum lifetime of unread writes.

The three bounds are in `test_wait_bounds.py`, and skipped under sanitizers as before. They use `ObservedClock`, which omits the time in which the server or the test does
not run. So they are as strict as before on an idle machine, and bound nothing on an overloaded one.

Repeating a measurement until it meets its bound was rejected, since that also hides a bug that shows only at times. A first clock counted each round trip to the
workers with at most 3 ms. With five tests on two CPUs, the sets then exceeded their bound in 5 of 5 runs. The likely cause is that a writer's wait counts at most 1 ms for each
step of the maintenance thread, which waited for a CPU. The clock now subtracts the threads' time on the run queue.

## The market

The audit covered each changed assertion, duration and workload in the tests of the policy, the fleet's outcomes and the scale simulator, and
the names of the tests that c72e396 deleted. In the estimator's and the lender selector's tests it covered the assertions only.

| Commit | What it changed | Verdict |
| --- | --- | --- |
| 3c2238d | A surging donor needed only its keys' pages back, not its size | Restored. The borrower may also have no page fenced. |
| c72e396 | Deleted the tests of a preempted lease's notice | `SaleTakesMemoryFromAScan` now bounds the fenced pages by those that the buyer owns: 17 of 48, and 97 without the notice. |
| c72e396 | A scan returns its credit after 16 to 17 s, not 8 to 9, and scans faster; a neighbor's pages become idle after 200 s, not 10 | Kept. The old values fail, as the documented end of credit and the long window imply. So those moves did become slower. |
| c72e396 | Deleted the tests of single prices and of opening and closing a remote tier | `RemoteTierAccountTest` has the four rules that still exist: the first pages' lower bid, the closing of a tier below its overhead, only if its items fit locally, and not under a notice. The single prices and the delay of a reopening belonged to the former heuristics, and `FleetOutcomeTest` judges the new ones by misses only. |
| 41ce720 | Replaced the herding tests with their rules | Kept. The bound on an offer's requesters is the same. |
| 69fa358 | The largest reuse distance within 0.15 tenant sizes, not 0.06 | Kept. It undid 4c16ee8's change of the estimator together with its limit. |
| 45478d7 | The central gain's 10% became 5% | No loosening. It is a premise about the reference allocator, which saves 8.6%. |

## The mutations

`faults.mutation_check`'s 22 mutations were run once, and each of their tests failed. So did those of the restored mutation and of two new ones:
the winner of a stale item, and the notice of a preempted lease.
