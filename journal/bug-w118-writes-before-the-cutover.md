# W118: writes at a warming source that the tenant does not see (partly open)

Found by an independent tester (a model) in the documents. Both cases need a client that still writes to the source after its items were copied, against step 1 of the runbook.

## A write while the source is unreachable at the first request

The copies counted as valid for good. **Now** the tenant compares the source's counters when it answers again, and discards the copies if they differ. No write can have executed by then, so nothing else is lost.
An upgrade carries that pending check. Test: `WarmerTest.WritesAtASourceThatWasUnreachable*`.

**Open:** until then, and for good if warming ends first, the copies are served. Discarding them at the first request was rejected: the tenant sees the same for a source that has died after `copied`,
where they are the only copies ([L116](bug-l116-incomplete-copy.md)). Test: `test_write_at_a_source_that_is_cut_off_*`.

## `md KEY I`

**Open.** The copy lacks the mark, unless another write follows, as the refill usually does. Measured on memcached 1.6.18: no counter of commands or items in `stats`, `stats items` or `stats slabs` changes.
It does use up a CAS token, so two stores of a probe would show a gap. That was rejected: the protocol promises no consecutive tokens, a memtide source has none, and each false gap would discard all copies.
Test: `test_invalidation_at_the_source_before_the_cutover_*`.
