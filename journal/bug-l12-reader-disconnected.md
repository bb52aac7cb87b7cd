# L12: a reader is disconnected within a large value

Found by an independent tester (a model), with three triggers.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A lender pauses for 2 s | The reply gave up after the mutations' wait | It waits for as long as the lease lasts |
| `flush_all` | Only local segments were retained for readers, up to a quarter of the local ones | `FlushedSegments` retains remote ones too, by their `chain_ids`, and a reply can read them. The limit applies only once items need the space. |
| Other clients' writes | Readers could keep a quarter of the tenant | An item that is in the index, and of which any part was read in the last 60 s, counts as most recently used, up to three quarters |

**Rejected.** An earlier attempt did not raise the share, because that costs live items. That holds for replaced and flushed values, which are
garbage, and for readers that have stalled, so those keep the quarter. Keeping every value that is being read, as memcached does, would refuse sets.

**Failed attempts.** With one sum of pinned bytes for both tiers, a borrower's pinned remote values exceeded the local limit, and its local
readers lost theirs. A borrower's local tier is always full, so "items need the space" was true right after a flush; it now keeps three quarters
there while leased slots are free. Freeing flushed remote segments only at the reserve came after the first evictions.

**Cost.** Under such readers, new items can have as little as a quarter of the tenant. A flushed page returns to its lender after its readers finish or stall.

**Limit.** Beyond these shares a reader's connection is still closed.

**Tests.** `LenderOutageTest.ReplyThatHasBegunWaitsForTheLender`, and `LargeValueTest`'s `AReplyOfABorrowedValueOutlastsAFlush`,
`FlushedValuesOfAnyTotalSize*` and `ItemsThatAreBeingRead*`.
