# Check of item retention after the redesign of space and the remote tier

An independent search for lost items and stalls that 29aa4e5 did not have. All figures are measured on real processes over loopback, one run each,
on a machine with a load average of 100 to 180. "Alone" is on five CPUs without other load.

## The reproductions of earlier bugs

At f789efb, 150 of the 158 scripts held, against 154 at 29aa4e5. B2, R19 and both of B15 fail as before.

| New failure | Finding |
| --- | --- |
| R6, `md I` at a silent lender | A regression: 192 of 200 items were removed. Fixed below; now 0 of 200. |
| S1, whole records in a dictionary | Its 6 MB do not fill three quarters of 64 MiB, so no dictionary is trained. With a tenant of 8 MiB it holds. |
| W6, abandoned large write | Its setup timed out under load. It holds alone. |
| L13, half-closed `gat` | No output in 400 s, although its sockets time out after 30 s, so the script's process pool probably hung. It held in six repetitions. |

Of 12 further scripts, 9 held. `surge_delays_neighbor` holds alone. `delayed_write_with_round_trip` fails as at 29aa4e5, and is a known issue.
`remote_tier_bytes` misses its target of 2 network bytes for each byte of a cart: 3.0 to 3.5, against 4.2 at 29aa4e5. Never-read writes take 1.0 instead of 2.0.

At 7b28dbf, with the fixes below, all 73 scripts of lost data (L*, R3 to R6) and of H1, H4, H8 and C1 hold. The others were not repeated.

## Bugs

| Bug | 29aa4e5 | f789efb | Fixed |
| --- | --- | --- | --- |
| A reload shrinks a tenant with 38 MiB of JSON from 64 to 20 MiB | 0% lost | 40% | 0% |
| 160 MiB of JSON at 20 MB/s into 64 MiB | 0% | 1.1%, and 0.5% alone | 0% |

**The release** took every free slot, so compression could not start, and the planner evicted. Now compression goes before an eviction, and may take one spare slot.
That alone left 3% to 11% lost: compression fills a segment before its garbage frees one. So the release also leaves a slot for each head while compression has work.
The price is time: about 17 MB/s under load. An owner that waits for the pages ends both rules.

**The slow load** met an older rule. A search for garbage stands for several cleanings, and an empty one stood until the next inspection. Compression made a quarter of the
tenant garbage within that second, and the tenant evicted beside it. An eviction now needs a search that was made for it or for an earlier eviction.
The first version forgot the search at each refused plan, and so repeated it without an end.

**A fetch evicted beside free leased slots.** Remote garbage that only a fetch can compact made the planner evict the newest local items for the fetch's slot, also when a demotion would free one.
A reserve that 70af032 had changed slightly exposed it: `SessionsOfVariedSizes` had 1.78 times LRU's misses (simulated). With a demotion first it has 1.00 again.

### `md I`

The index entry has no spare bit, and a bit could not hold the new CAS token. So `RecordDirectories` keeps a map from segment and offset to that token, and
`find_record` returns it with the expiry. The three places that already carry the expiry carry it too: a read, a fetch to a local slot, and a remote compaction.
A mark stays until its directory is freed, since a reader without a lock can still use the source of a compaction. Beyond a limit the item is removed, as it was in 0.3.0.

## Losses that follow from the design

| Load | 29aa4e5 | f789efb | Cause |
| --- | --- | --- | --- |
| 160 MiB of JSON at 100 MB/s into 64 MiB | 0% lost | 56%, and 38% alone | No write waits for compression |
| 719,000 values of 20 B in 16 MiB, beside idle memory | 3% | 39% | 28 local bytes for each remote item |
| 224,000 values of 100 B in 8 MiB, beside idle memory | 0% | 7% | Likewise |
| A holder of 671,000 values of 100 B, whose owner fills at 50 MB/s, beside idle memory | 0% | 3%, and twice 0% alone | Probably starved CPUs |

Writers could wait for compression until the tenant evicts in any case. That was not built: it would limit the warm-up of a large tenant to one thread's rate for a minute.

## No difference

No batch of sets took over 112 ms, and the losses were those of 29aa4e5 within 2 points, in: borrowers of 4 to 64 MiB with values of 1 KB and 500 KB; drains with and without overwrites;
forced drains without idle memory, which end after 59 s; reloads down to an eighth and back; owners that fill at 200 MB/s; SIGKILL and SIGTERM of a lender during overwrites; and
tenants of 512 MiB with 4 workers. An owner of 100 B values takes 122 MiB instead of 110, so its borrower keeps 36% of its items instead of 43%.
Carts that follow their miss, and are read and deleted once, lose nothing. Nor does a tenant at 80% of its floor whose lender is killed after fast overwrites, but it had borrowed 128 MiB of idle memory instead of 12.

**Open:** after a lender's SIGKILL during overwrites at 60 MB/s, the borrower also evicted 821 of 256,000 items beside idle memory, and 3,050 at 7b28dbf, where a batch waited 203 ms.
29aa4e5 evicted none in two runs. In three runs alone the killed lender held no pages, so the load may or may not be the cause.

## Replaced tests

Read against 29aa4e5, in `tests/{cli,market,cluster,sim,remote_tier}` and the tests of waits.

| Test | Verdict |
| --- | --- |
| `tests/cli`, `tests/cluster` | Stricter: two expected failures became ordinary. The rest is new. |
| `tests/sim`, `tests/remote_tier` | Only new tests |
| Four `HerdingTest`s | They pin the new rule of refusals, with its constants. No test of an outcome changed. |
| The `WriterWaitTest`s of fills | Weaker, as the new rule is: 200 ms and 1/200 of the time instead of no wait. The old bound remains for a congested link. |
| `SilentLenderDelaysOnly*`, `AStalledUploadIsRepeated*` | The first gained a lower bound. The second lost the upper bound on repeated bytes. |
| `DamageDuringAMoveLosesOnlyTheDamagedRecords` | **Weaker, and a real loss:** a move copies damaged ciphertext, where a damaged read was repeated. Each loss is counted. |

## Phantom items

`test_outage_within_the_term_*` tolerates a few. The checker minimizes lost items first. After `incr noreply`, a refused `cas` and a later eviction, it therefore assumes that the `incr`
invalidated the item, which makes the `cas` a phantom. `AnEvictionAfterASuppressedIncrementCanCountAsAPhantom` shows that with a correct history. No failing run was traced to it.
