# n26: one paused lender made a writing tenant evict, beside healthy lenders

Found by an independent tester (a model): about 1,950 items for each pause of 2 s, without any gets.

**Cause.** Only item reads noticed silence quickly. For the 2 s of the transfer timeout the paused lender took uploads, which held the staged
segments. Its free slots counted as free pages, so the tenant bought none. And a request to it counted as pages on their way for 1 s.

**Fix.** Each has its own rule.

- A lender whose uploads make no progress for 50 ms is *stalled*. It gets no more, and the pending ones are repeated at another lender. The first
  copy to arrive becomes the segment.
- A stalled lender's free slots are not reported to the market.
- A request without any answer for 50 ms is *overdue*. It stays open, but the tenant buys idle pages elsewhere, and no live ones.

**Rejected.** A shorter transfer timeout would make a busy lender suspect, and could abort every attempt on a slow link. So could abandoning a
stalled upload. A shorter request timeout would never open a session over a slow handshake. The first rule alone still lost 832 items in one pause of four.

**Cost.** After a delay of 50 ms some segments are sent twice, and a request may be served by two lenders. The surplus is returned.

**Tests.** `LaggingLenderTest.UploadsToASilentLenderAreRepeatedAtAnother` and `EitherCopyOfARepeatedUploadCanFinishOrFail`, and
`SlowLenderTest.SilentLenderDoesNotHoldUpTheTenantsDemand`. The tester's script lost 0 of 59,000 items in two runs.
