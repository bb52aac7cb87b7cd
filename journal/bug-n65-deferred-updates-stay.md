# n65: the table of deferred updates stayed full after an outage

Found by an independent tester (a model): from the sixth pause of a lender on, thousands of touched sessions were lost. Each outage's touches stayed in the table, so a later outage reached the
memory bound with far fewer keys than it states, and `touch` invalidated live items.

**Cause.** An entry was freed only with its segment, and nothing rewrote a borrowed segment without garbage.

**Fix.** Once the table is an eighth full, the cleaner rewrites each segment with updates as soon as its lender is usable and not congested.

**Cost.** One read-back and one upload for each such segment.

**Test.** `DeferredUpdateTest.EachOutageHasTheWholeTable`.
