# A check of warming and dumps

The runbook and the promises of [warm-from.md](warm-from.md) were tried on real processes over loopback. The sources were memcached 1.6.18 and 1.6.47, and a memtide tenant.
Each case ran once, unless it says otherwise.

## Two old values, both fixed

| Trigger | Cause | Fix and test |
| --- | --- | --- |
| The tenant has copied an item, its server is upgraded, a client overwrites the item at the source, and then the clients move | The new process took any items as proof that the cutover had passed, and so no longer compared the source's `stats` | The handover says whether it has passed. If not, the copy starts again. `test_upgrade_before_the_cutover_keeps_no_outdated_copy` |
| One read from the source has both the statistics that show a write and an error reply (found in the code) | The error dropped the decision to discard the copies, while the new counts became the baseline | The copies are discarded first. `OutdatedCopiesAreDiscardedEvenIfAnErrorFollowsTheStatistics` |

Handing over the source's counters would keep the copies through such an upgrade. It was rejected: it adds state to a permanent format, and saves only one repeated copy.

## What held

| Case | Result |
| --- | --- |
| 10,000 random text, meta and binary commands in pipelines of 100 during the copy, beside a reference memcached, for each version. They had quiet forms, binary keys, 32-bit flags, TTLs over 30 days, and chained and oversized values. | The same replies, the same 12,100 keys after the source was killed, and no old value at the source |
| A source with four times the tenant's size | `full` without an eviction; all 60,000 keys read through |
| A memtide source with values of up to 5 MB; it is upgraded, and the tenant is killed | All unwritten items arrive again, and the written one misses. A source's token works for one `cas`. |
| A source that demands a login, has no free connection, or refuses `flush_all` | The write ends warming within 0.6 s, and `last_error` quotes the refusal |
| A restarted source | Warming continues |
| Two tenants that warm from each other | One miss waits for `warm_timeout`, and the first write ends both |
| An abandoned `set`, its retry, and 500 `noreply` sets before a close, while the source is paused | The retry wins, and all 500 are stored |
| Flushes that are malformed or not allowed; the writes of a read-only user | The source keeps its items |
| The end cannot be saved | The write waits until it can. A reload and an upgrade are refused, and name the file. |
| 30 dumps of both tiers under overwrites; one during a lender's pause of 2 s | Each key once, and no expired one. Another client's `set` took 0.4 ms during the pause. |
| 100 dump readers that close, and 20 that never read | 1 MiB more resident memory, and `memcached-tool dump` still works |

Two results were undocumented, and are now in the runbook: `copied` excludes values above `max_value_size`, and a source with `-X` or without a crawler stays `copying`.
Neither is logged.

Not tried: TLS clients, and the rates and read counts of `bench/warm_from.py`.

## Two decisions of the tests

- **Skipping the tokens that a restarted memcached reissues** hides no fault of the tenant. A restarted source is empty and gets no stores until the way back, so the tenant never copies a reissued token.
- **Accepting 99% of the items** stays. An item is lost at step 4 if every pass omits it, and the passes end with the first that copies nothing, or the third. In eight migrations of 3,000 to 200,000 items, none was lost.
  That is likely and not certain: memcached skips an item whose lock is held, and a descheduled thread can hold one through two short passes. `curr_items` cannot prove completeness, since it counts expired items.
  `CopiesEverythingWithinItsRateOnceTheDumpIsAllowed` requires every item, from a source whose dump is exact.
