# The fault suite

The problem: show the four promises on real processes, with an oracle that shares no code with the server, over 100
million operations, and without privileges. [tests/README.md](../tests/README.md) describes the suite.

## Where each promise is checked

| Promise | Check |
| --- | --- |
| No older, foreign or corrupt value | Every key's history, in every test and measurement |
| One borrower for each page; floors | Polled ledgers, in every test and measurement |
| Exact ownership within 30 s | `measure_recovery` after every fault |
| Herding promises no page twice | 200 borrowers at one donor in `reclaim_storm`. Bouncing is the market simulator's job |
| A reclaim storm, mid-read | `reclaim_storm`, `donor_surge` |
| Borrowers stop trusting a lost lender at once | `lender_loss` |
| Database reads against the optimum | Not here: `memtide-bench` |

## The checker

- **Online, not from a file.** 100 million operations of 80 bytes are 8 GB. Each key instead has a lock, whose order
  is the real-time order, and a queue that is checked up to the first pending reply. No clocks are compared, except
  for TTLs. The offline design was not built.
- **A general search, not version numbers.** Unique versions check sets and gets cheaply, but not `append`, `incr`,
  `cas` or `noreply`. The checker keeps every configuration (item state, linearized operations) and linearizes
  lazily. Few operations overlap on one key, so the sets stay small.
- **Eviction needs no transition.** Whatever is legal for an absent item is legal for a present one. The price is
  that two racing `add` commands may both be stored, and that lost data is never a violation. So the tests also
  require that most hits are remote before and after each fault, and a run without hits fails.
- Debian's memcached passed 1.4 million operations before any memtide server ran, which tested the model.

## Protocols and large values

The histories first used only the text protocol and values under 1 KB, so they missed the meta and binary codecs' quiet
requests and the path of large values. Each tenant's connections now take the three protocols in turn, on the same keys.
A quiet meta or binary store without a reply counts as a success, which is stricter than `noreply`. memcached 1.6.18
passes in each protocol with values of up to 900 KB (about 470,000 operations each), which checks the checker's codecs.

## The proxy

Network namespaces and nftables need root. A proxy at `peer_advertise` does not, but on loopback every source
address is 127.0.0.1. It reads the client's incarnation from the handshake, and matches a datagram's source port.
It holds blocked stream bytes and delivers them later even if the sender has closed the connection, which a real
network may also do. It does not model packet loss within a stream, or a connect that gets no answer.

## Failures found

No history was illegal, and no ledger broke a promise.

| Failure | Cause | Outcome |
| --- | --- | --- |
| A drain under load still had 103 of 533 pages lent after 5 s, and in one run had not finished after 110 s, with idle memory elsewhere | A borrower that held more than it bid for asked for no replacement, so it kept its pages for half of the notice | Fixed in the tracker: pages without a replacement are vacated from 2 s on |
| The campaign stopped at once under ThreadSanitizer | Clang 19 does not define `__SANITIZE_THREAD__`, so the index used vector loads on atomic slots | Fixed in the index |
| Two sets of a campaign, and two of a storm, got `SERVER_ERROR` | A SIGSTOP used up the 2 s for which a write waits for a page. The first guesses were a livelock of the cleaner and CPU starvation | Fixed in the cache: one attempt counts for at most 10 ms. `test_pause_fails_no_waiting_write` failed 3 of 3 times before, and none after |
| In the first storm with 1 MiB pages, borrowers had no remote hit in 100 s, and the first page took 18.6 ms (load average 110) | The donor's pool was not yet resident, and this machine faults in 330 MB/s. Transfers of 200 borrowers queued for longer than their 1.25 s limit, and each retry queued again | Each timeout now doubles the limit, up to 10 s. A unit test covers that; the storm was not repeated with a pool that is not resident |
| After the loss of a lender with 40% of the remote pages, the hit ratio stays near 80% for a lease term | Pages at a suspect lender still count as held, so the tenant borrows no replacement until the term ends | Not changed. It matters only when a tenant refills within seconds, as test tenants do |

## Wrong guesses in the tests

- The first test of delayed writes passed with the fence removed. A page write that lands on the lender's own items
  destroys their keys too, so it shows as misses, not as wrong values. With a check for misses it still failed in
  only 1 of 3 and 1 of 5 runs: a borrower with full pages reads one back before it writes, so the blocked request
  was usually a read. With a borrower that is filling empty pages, it fails in 6 of 6. The mutation check found this.
- No real-process test is required to fail without the ledger's floor check, since the market policy respects floors
  by itself. The simulator's random policy and the ledger's unit test do fail.
- The storm's donor could lend only 40,934 of 41,000 pages. Its index needs 130 pages, and its floor was 64.
- A fresh donor was a poor baseline for set latency: p99 65 ms from page faults, against 3.7 ms after lending.

## Other runs

The machine was shared, with a load average of up to 160. These are not the figures in the documentation.

| Run | Result |
| --- | --- |
| Campaign, lease term 2 s, stopped after 15 minutes | 92 million operations, no illegal history; exact within 2.3 s |
| Campaign, lease term 0.5 s | 100 million operations, 223 rounds, no violation; exact within 0.7 s |
| Campaign, default term, before the fix for pauses | 104 million operations, no illegal history, 2 `SERVER_ERROR` |
| Campaign under AddressSanitizer and UBSan; under ThreadSanitizer | 25 and 10 million operations, 61 and 84 rounds, no violation or report |
| Storm, 64 KiB pages, load 120 | First page 1.6 ms, all 194 ms; exact after 4.8 s |
| Donor surge, load 100 and 40 | 98.6% and 99.8% of the hits kept, no eviction; slowest set 270 ms and 6.9 ms |
| Lender loss, closed loop, two more runs | Slowest get 26 ms and 21 ms through a crash, and 51 ms in both partitions |
| Lender loss, open loop at 150,000 requests/s, two runs | Crash: p99.9 15 and 10 ms in the first 0.5 s. Partition: 62 and 58 ms, but other windows reached 164 ms and, before the fault, 344 ms. Too noisy to publish |

## Repeated after the last fixes

At d6bb1d4, the campaign checked 100.1 million operations and 27,598 ledger snapshots through 39 rounds of faults, with no
violation. 74% of the hits were remote, and ownership was exact at most 1.4 s after healing. The simulator's 10,000 seeds
had no violation under either policy, and all four mutations were detected.

## The check after block segments and direct large values

The promises were listed again from the design and the manual, and the suite itself was checked first.

| Gap in the suite | Change |
| --- | --- |
| A reply timeout or a connection that the server closed was only counted, so a hang could not fail the campaign | Both fail it now |
| 1% of the campaign's values are large, so its tenants always hold one and never use blocks | `small_tenants.py`. A print statement in `vacate_page` showed 1,139 moved blocks in 12 rounds |
| No client was slow, or ended within a request | `unsteady_clients.py` |
| No mutation covered promises 2 and 3, or the new paths | Six more |
| Without the grace period in `reclaim_pages`, `cache_test` and 28 million real operations passed | A deterministic test holds a read section open. The race is too rare for the histories |
| Without the copy of a moved block, the real-process test passed, presumably because lost items are legal misses | Only `cache_test` is required to fail |
| The documented fill with `add` and `cas` had no test | `test_documented_fill.py` |

No history had a stale, foreign or corrupt value. These faults were found:

| Failure | Cause | Outcome |
| --- | --- | --- |
| 8 of 8 clients that read 1 MB values at 1 MB/s were closed. Other clients' 50 KB gets waited up to 1.1 s, and their p99 rose from 4 to 173 ms beside 24 readers at 10 MB/s | The buffer budget counted only completed requests as progress | Fixed in e8c4cf2: none is closed, and that p99 is 72 ms (median 25 ms) |
| Under ThreadSanitizer a shrinking reload lacked its last page for over 60 s, and ended when the clients paused | Writers shared the segment that the cleaner had opened from the spare. The first guess, the overflow head taking each whole page, was not confirmed by the bisection | Gone since ba23d93, in about 300 reloads |
| `/v1/ledger` showed a tenant with 4 pages and a floor of 8 | The floors came from a second snapshot | Fixed: one snapshot |
| `frontend_test` failed: an unread item was never demoted | It stayed in the cleaner's open probation segment | Fixed before 646ca91. The mutation check's baseline run found it |
| Under ThreadSanitizer, sets got `SERVER_ERROR` while a tenant shrank to 4 pages, in 2 of 5 runs | Writers waited for the whole release, beyond their 2 s. The recorder reported it as an unexpected meta reply, since the error has no opaque token | Not seen since 646ca91, where writers and releases alternate. The slowest set under ThreadSanitizer still takes 1.4 s |
| `donor_surge` costs 1,636 and 2,090 extra misses, against 264 and 342 at af81eb2 in the same minute | Not isolated. One run each, in commit order: ccd0d22 2,831; 168ed0b 451; bccf46b 157; dfb3295 271; 218c59c 2,346; 5e83103 1,818; efc5215 1,756; ba23d93 1,478. All 9 runs from 218c59c on exceed 1,100, which points between dfb3295 and 218c59c, but ccd0d22 shows that single runs vary | Open |

A stall of 26 s with 16 clients and 500 KB values looked like a hang. In shorter stalls the server's sockets were empty and
its threads idle, and with preloaded keys there was none, so the recorder's own large batches are the likely cause.

### Runs at 646ca91 that are not in the documentation

| Run | Result |
| --- | --- |
| `small_tenants` under AddressSanitizer and UBSan; under ThreadSanitizer with 256 KiB pages | 41.5 and 4.6 million operations, no violation or report |
| Campaign under AddressSanitizer and UBSan, lease term 1 s | 5.1 million operations, 23 rounds, no violation or report |
| Campaign with 1 MiB pages, seed 2, twice on an overloaded machine | Both stopped in round 7, without a violation: `surge_tenant` waits 60 s for 1.9 million hits, and its one client got 25,000 to 54,000 a second, with no miss. The test was not changed |
| The same seed at a load average near 45, to 20 million operations | Passed that round; 26.6 million operations, no violation. No run with 1 MiB pages reached 100 million |
| Mutation check | All 10 detected |

## The check after turns and the fast path for gets

At de5b1b5. The diff since 646ca91 was read first, with attention to results that are reused between gets and decided in
place. Stale fields of a miss or a refusal do remain in the result, but the text, meta and binary encoders return an
item's fields only with `kOk`. No bug was found.

| Gap in the suite | Change |
| --- | --- |
| The campaign has two borrowing servers, so hardly anyone waits for a turn. No test failed a process during one | `test_transfer_turns.py`: a delay shrinks the window to one turn, and then 9 of 10 borrowers, or the lender, fail |
| A remote read that is too short fails its checksum, which is a legal miss | `test_promises_hold` requires no checksum failure |
| No mutation covered the fast path, the read length or turns | Four more. All 14 are detected |

A borrower gets its turn after 1 s whatever the window, so a test that only requires progress would pass without the
expiry of turns. The test requires 200 uploads within the usual 60 s, and times out under that mutation. It cannot see
which borrower holds the turn when the fault starts.

No history had a stale, foreign or corrupt value, and no request hung. One run failed:

| Failure | Cause | Outcome |
| --- | --- | --- |
| The campaign with 1 MiB pages and seed 7, on 4 cores, stopped after 11 million operations: `surge_tenant` waited 60 s for 1.9 million hits | CPU starvation. An instrumented run on the same cores failed in the same round, with 1.56 million hits, no miss and a slowest get of 14 ms. In those 60 s the client waited 17.5 s for a CPU and the lender 16.5 s, and they ran for 11.5 s and 6.5 s | The same command passed on 9 cores, in one run. The test is unchanged. It asserts 31,000 hits a second by accident, and its replacement needs an independent check |

The extra misses of `donor_surge`, which the previous check left open, are now 18 to 22. In `lender_loss`, the window
before the SIGKILL had 84,000 requests/s, against 238,000 in the last window of the same run and 159,000 at 646ca91. The
cause was not isolated, and the machine was shared.

### Runs at de5b1b5 that are not in the documentation

The sanitizer builds are of the server only.

| Run | Result |
| --- | --- |
| Campaign, lease term 1 s, under AddressSanitizer and UBSan; under ThreadSanitizer | 10.2 and 5.1 million operations, 19 and 37 rounds, no violation or report |
| `test_transfer_turns.py` and `test_congested_lender.py` under each of the two | Passed |
| `small_tenants --rounds 20` under AddressSanitizer and UBSan | 24.1 million operations, no violation or report |
| `test_transfer_turns.py` at 8dae3bb, with a lease term of 20 s | Passed. The test with killed borrowers took 26 s, since their pages return after 1.2 terms, so it uses the default term |
| `memtide-sim faults --seeds 10000` | 20,000 runs, 115 million steps, no violation; exact at most 6.7 s after healing |

## Two tests that required more than the product promises

`test_failed_borrowers_do_not_block_another[block_both_ways]` timed out once under ThreadSanitizer: after the healing, one
borrower did not upload for 60 s. My first guess was a lost turn. A copy of the test that saved each server's status, with
partitions of 6 to 12 s and up to 12 fleets at once, stalled in 1 of 72 runs and took 17 to 19 s in two more.

In the stalled run the borrower had no lease, and the lender had lent all of its 900 pages to the other nine. The ten need
about 1,200. The partition had outlasted the leases, and the others had rejoined first. A reservation takes only idle
memory, and keys are uniform, so a page earns the same everywhere and moving one would cost a tier's overhead. The market
was right, and the test's assumption that every borrower gets a lease was not. Each borrower now has a `max_remote` of a
tenth of the lender's pages. The faults, the load, the counts and the timeouts are the same.

Letting a reservation preempt pages that earn hits would also pass the test, but any operator could then take a sale's
memory from another tenant.

`surge_tenant` waited for a number of hits that grows with the page size, within one timeout. It now has one timeout for
each 500,000 hits. That changes nothing up to pages of 256 KiB.

### The independent check of both replacements

Both were accepted.

| Question | Result |
| --- | --- |
| Does the unmodified turn test outlast the leases? | Yes. Under ThreadSanitizer its partition took 6.4 to 6.8 s, and all 9 leases expired in 3 of 3 runs |
| Why did the others rejoin first? | They did not: all were members after about 1 s. The last borrower then sent no request for up to 12 s while the lender had 150 to 400 idle pages. That was a defect, and the new fixture would have hidden it. See [the backoff](herding.md#backoff-after-a-partition) |
| Is `max_remote` needed after that fix? | Yes. The market still promises no borrower a lease |
| Does the test still detect the mutation of turn expiry? | Yes, by the same timeout |
| Does it survive faults of 8 to 23 s under ThreadSanitizer, two fleets on 4 cores? | 24 of 24 runs. The slowest borrower had uploaded after 3.8 s |
| Is the surge as strict? | It requires the same hits, and a request without a reply still fails after 30 s. Only the accidental minimum rate fell, from 31,000 to 8,300 hits a second |

## Intermittent failures under load

The suites were repeated with 4 pytest workers on 10 cores and 5 or 6 CTest jobs on 4. CI has 6 workers, or 30 jobs, on 32.
Builds and other fleets often ran beside them. A copy of `wait_until` logged each wait that used over 12% of its timeout, and the
rolling maintenance logged its kept shares. Those margins found a defect that no failure did.

| Finding | Cause | Outcome |
| --- | --- | --- |
| `test_flush_removes_remote_items` timed out in 3 of 3 ThreadSanitizer runs | Items became remote only if the clients wrote a tenant's size between two flushes, 1 s apart. At 37,000 operations/s there were 30 remote hits a second, and the test needs 167 | Test replaced: a flush also waits for 15,000 requests of its connection. The old and the new test each detect the mutation of the compare-and-swap in 3 of 3 runs |
| `EndpointTest.StalledReadersAbove*` failed in 1 of 17 ThreadSanitizer runs, and took over 20 s in two more | It opened a client every 5 ms until the worker had buffered 5 MiB. A slow worker fell behind, and 312 clients exceeded half of `max_buffered`, where they are closed by design | Test replaced: each client waits for the previous one's first byte. It then opens 16 to 22. A limit on their number was rejected, since the bytes that each leaves in the worker depend on the kernel's socket buffers |
| The rolling maintenance passed with 90.4% to 94.1% of the hits kept in 10 drains, against a limit of 90% and a documented 99.8% | A defect, independent of load. `TenantState::remote_pages` omits pages under notice. When a tenant's only lender drained, the policy saw no remote tier, and a tenant that does not grow opens none. It bid nothing until the replacement timeout had evicted enough to cause misses | Fixed. In a fleet with one lender and one spare, 2,409 to 2,594 extra misses became 0, and the drain took 0.5 to 1.6 s instead of 2.9 to 3.9. `test_drain_of_the_only_lender_is_replaced_before_any_eviction` failed in 6 of 6 runs before the fix |
| The rolling maintenance used up to 40 of 60 s to warm its keys under ThreadSanitizer, without failing | Uniform gets need about 7 passes over the keys, all within one timeout | Six passes now come first, each with its own timeout. A preload was rejected without a run, since unread data is kept only up to 5 times the tenant's size, and this is 10 |

Two assumptions remain, and have not failed:

- The rolling maintenance charges every miss to the drained lease. One of 1 page occurred, and 8 misses from any cause would
  have failed it.
- `test_congested_lender.py` needs a lease for each of 14 borrowers, which together need more than the lender has. In 12 runs
  all had one after 0.7 to 1.1 s, and the idle pages ended after 4.0 to 4.5 s.

| Suite | Runs | Failed runs |
| --- | --- | --- |
| pytest, ThreadSanitizer | 11 | 3, all with the old flush test |
| pytest, AddressSanitizer and UBSan; release | 7; 6 | None |
| pytest without `tests/faults`, 4 workers on 4 cores: ThreadSanitizer; release | 3; 2 | None |
| CTest: ThreadSanitizer; AddressSanitizer and UBSan; release | 1; 1; 5 | None |
| 63 CTest tests with threads or sockets, 15 times each | 2 for each build | 1, with the old test of stalled readers |
| `EndpointTest.*` with the new one, ThreadSanitizer | 40 | None |

## The check after the overwrite bit and the change for stalled writers

At 7d6ff16. No history had a stale, foreign or corrupt value, and no request hung. The campaign with 1 MiB pages passed on 4
cores, as it had at 0cd70e6 and e02e835. Its slowest 500,000 hits took 26 s.

The mutation check failed once: without the maximum in a remote read's length, `cache_test` passed, and only the fault test
failed. No unit test was written for that maximum, and the earlier detection was incidental. A first new test cycled through
three sizes and also passed, probably because each page ended with the largest. With 200 sizes it fails under the mutation.
The other 13 mutations were detected by all of their tests.

| Run that is not in the documentation | Result |
| --- | --- |
| Campaign, lease term 1 s, under AddressSanitizer and UBSan; under ThreadSanitizer | 10.1 and 5.0 million operations, 29 and 40 rounds, no violation or report |
| `memtide-sim faults --seeds 10000` | 20,000 runs, 115 million steps, no violation; exact at most 6.8 s after healing |

## Abandoned writes and lost items in the model

The model let an unanswered write take effect "once or not at all", at any later time, so 192 million checked operations
missed that an abandoned write could overwrite an acknowledged one.

| Rule for an abandoned write W | Outcome |
| --- | --- |
| W takes effect before its close | Too strict: a write with `noreply` and a close must be stored, however late |
| W cannot follow a write that was invoked after W was sent | Unsound. The server may find the connection open, the client close it, and W be stored an instant later. No history can tell that from a violation. |
| W cannot follow a write that was invoked after W's close was acknowledged | Chosen. The write that precedes the close is left to `test_abandoned_writes.py`. |

Linearizing such a write marks W as consumed, which also frees its slot among the 64 open operations of a key. The client
sends FIN and waits until `SIOCOUTQ` is 0, so the rule holds across a real network too; without the acknowledgement W stays
unordered. Half of the retries write a new value, since a retry of the same value hides the overwrite. With release 0.1.0 the
new test failed within 4 s, with the lender paused and with the home server paused.

A mutation that deletes a live item is legal as an eviction, so no single history shows it. A mode in which any absence is a
violation was rejected: a tenant whose lender is silent has nowhere to demote to, and rightly evicts. The checker instead
keeps, for each configuration, the number of unexpired items that must have vanished, and a test compares the minimum with
the server's evictions.

| Lender | Release 0.1.0: lost items, evictions | After the fix |
| --- | --- | --- |
| Paused for 0.4 s | 873, 380 | 0, 0 |
| Cut off for 1.5 s | 2,679, 1,369 | 406, 1,013 |

A meta error has no opaque token and is sent for quiet requests too, so the client follows each quiet mutation that can fail
with `mn`. Text `noreply` hides the error, so there the model also allows "no effect", but only with `--lender-outages`.

## The check of the rebuilt cache

The racing values now reach ten pages, with log-uniform sizes. No history had a stale, foreign or corrupt value. The check
found two defects, neither of which a history can show:

| Defect | How it showed |
| --- | --- |
| Demotion stopped for good once a writer had waited for a grace period. The wait counted as one for the network, and only a transfer ended it. | Timeouts while waiting for remote hits. In 4 of 6 runs the tenants held 300 to 570 empty leased pages, with a hit ratio of 0.10. The first guess, that the market bought too little, was wrong; a reservation before the load hid the defect. |
| `flush_all` closed the connections of prompt readers in the middle of a value | `faults.small_tenants`. With one reader of a 1 MB value, 59 of 182 flushes did; with release 0.1.0 none. |

The second is fixed for local chunks. With values of up to 5 MiB on tenants of 20 MiB that borrow, 2 of 37 flushes and 1 of 21
orderly exits of a lender still closed a connection, and one campaign failed on it. The cause has not been isolated.

Four mutations went undetected at first:

| Mutation | Cause | Change |
| --- | --- | --- |
| The fence's comparison | A recalled page no longer has a fence entry to compare with | The revocation is a mutation of its own |
| The source check of a copied value | No test overwrote a value during an append's copy | A unit test |
| The retention of an unavailable item | Too few mutations followed the outage to reveal the losses | Three times as many: 1,774 lost items for 1,469 evictions, against 800 for 1,382 |
| The source check of an update, against a flush | The window is a few instructions and has no hook | None. `NoAppendCarriesAValueAcrossAFlush` does not reliably cover it. |

With these changes, and without the last mutation, all 22 are detected by all of their tests at commit 68fa863.

Two tests were wrong. A surge required 8,300 hits a second while another fault delayed its lender by 15 ms, which allowed
3,000 to 8,000; it is now checked after that fault has healed. A fixed abandon timeout of 20 ms made nearly every batch time
out under ThreadSanitizer (86 s for one test, 35 s once the timeout followed the median latency).

## Figures of releases 0.1.0 to 0.3.0

All are measured on real processes, at commit 7d6ff16 unless stated, on one busy virtual machine (32 AMD EPYC cores, 125 GiB, load
average 15 to 65), with peer traffic through the proxy. Each is one run on 14 cores unless stated. Run a command as
`/usr/bin/python3 -m COMMAND`. [leases.md](../docs/leases.md#measurements) has the simulator's figures.

### Campaign

`faults.campaign` injects one to three random faults at a time, for up to 2.4 lease terms, into 5 servers. Three tenants
have 4 racing clients each. Half of the operations use the text protocol, a quarter meta and a quarter binary, and 0.5% of
the values have up to ten pages. These runs are at commit 32f4759, with a load average of about 90. They had no violation or
reply timeout and no server error but those of a silent lender, and connections failed only in rounds that restarted a home server.

| Options | Operations | Abandoned writes | Rounds of faults | Hits read from a lender | Ownership exact after healing, median / max |
| --- | --- | --- | --- | --- | --- |
| `--minutes 5`: pages of 32 KiB | 23.0 million | 179,581 | 40 | 69% | 0.15 / 6.6 s |
| `--minutes 3.5 --seed 7 --lease-term 2 --page-kib 256 --compressible --miss-wait 2ms` | 30.7 million | 103,034 | 45 | 14% | 0.08 / 3.3 s |

With `--page-kib 512`, whose values reach a quarter of the tenant's size, the campaign can fail on a closed connection: a flush or
a lender's exit takes [the rest of a value during its reply](../docs/protocol.md#slow-and-greedy-clients).

### Small tenants

`faults.small_tenants --rounds 30`, at the same commit, races clients on tenants of 8, 20 and 64 pages of 1 MiB. Large values,
floods of small items, abandoned requests, flushes, recalls, lender crashes and reloads down to 4 pages change their index and
tiers. In 34.0 million operations there was no violation or failed connection, and the slowest request took 270 ms.

### Demanding clients

`faults.demanding_clients`, at commit 2e0c63c and a load average of 55 to 65: three alternating runs beside memcached 1.6.18,
each server with 2 workers and 512 MiB, on loopback without the proxy. A healthy client sets and gets 100 B and 100 KB
throughout. The table has the range of its slowest request, and the largest growth of peak RSS. memtide's tenant has been
filled once before. memcached's growth includes the values that it stores.

| Clients | Slowest healthy request (ms) | On memcached | Closed or refused | On memcached | RSS growth (MiB) | On memcached |
| --- | --- | --- | --- | --- | --- | --- |
| 300 stall halfway through sets of 900 KB | 3 to 6 | 11 to 14 | 0 | 0 | 0 | 309 |
| 200 each get 100 values of 150 to 300 KB, mostly borrowed | 6 to 12 | 5 to 13 | 0 | 0 | 21 | 12 |
| 200 readers of 10 MB pause for up to 3 s | 6 to 8 | 8 to 15 | 0 | 0 | 0 | 6 |
| 10,000 stall in sets or read nothing of 1 MB replies | 15 to 22 | 2,500 to 3,400 | 0 | 240 | 43 | 1,080 |

No get missed. While a tenant's memory is written for the first time, page faults add to the delay: in the first case, 49 to
218 ms on this virtual machine.

### Lender loss

`faults.lender_loss`, with release 0.1.0: 8 closed-loop clients, each with 16 pipelined requests, saturate one tenant with cache-aside traffic
and 5% sets and deletes. The lender with just under half of its remote pages fails. The read timeout is 50 ms, and latencies are
the upper bounds of buckets 3% wide.

| Fault | Window | Requests/s | Remote hits/s | Hit ratio | Get p99 / p99.9 / max (ms) | Set and delete max (ms) |
| --- | --- | --- | --- | --- | --- | --- |
| SIGKILL | 3 s before | 269,000 | 201,000 | 99.4% | 1.2 / 2.1 / 4.1 | 4.1 |
| | First 0.5 s | 371,000 | 146,000 | 69.6% | 1.0 / 2.3 / 2.9 | 2.9 |
| | 0.5 s to 5 s | 238,000 | 149,000 | 90.7% | 1.6 / 2.5 / 14 | 14 |
| | 5 s to 10 s | 184,000 | 137,000 | 99.1% | 2.0 / 3.1 / 5.9 | 5.3 |
| Silent partition | 3 s before | 222,000 | 168,000 | 99.4% | 1.5 / 2.4 / 5.5 | 4.1 |
| | First 0.5 s | 242,000 | 102,000 | 68.2% | 1.7 / 51 / 51 | 51 |
| | 0.5 s to 5 s | 227,000 | 140,000 | 90.3% | 1.6 / 2.8 / 4.5 | 4.5 |
| | 5 s to 10 s | 211,000 | 157,000 | 99.1% | 1.7 / 3.0 / 5.4 | 5.4 |

Only the requests in flight wait for the read timeout, and the other lenders keep serving hits. The tenant starts to
[replace the lost pages](../docs/leases.md#slow-and-unreachable-lenders) after 0.5 s.

### Reclaim storm

`faults.reclaim_storm`: one donor recalls 41,000 pages from 200 borrowers that are reading from it, 10 of them paused and
10 partitioned, and then overwrites the pages. A page counts as usable when the donor's cache holds it. No value was wrong.

| Page size | First page usable | All pages usable | Ownership exact after healing |
| --- | --- | --- | --- |
| 1 MiB, 40 GiB in all (`--page-kib 1024`), at commit de5b1b5 | 0.8 ms | 25 ms | 0.8 s |
| 64 KiB (the default) | 1.0 ms | 15 ms | 0.7 s |

### Recall with notice

| Event | Hits of the recalled pages that borrowers kept | Extra misses | Command |
| --- | --- | --- | --- |
| A donor of 1 GiB fills at 100 MB/s and recalls about 560 pages (three runs). It evicts nothing, and its slowest set takes 4.0 to 8.1 ms. | 99.98% to 99.99% | 10 to 21 | `faults.donor_surge` |
| The key is rotated, and then each lender is drained and restarted (three runs) | 99.98% or more | 0 to 6 for each step | `pytest -s faults/histories/test_rolling_maintenance.py` |
| A tenant's only lender is drained, and another has idle memory (three runs) | 100% | 0 | The same |
