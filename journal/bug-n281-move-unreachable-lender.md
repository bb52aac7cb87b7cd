# N281: a move lost the items at a lender that only its destination could not reach

Found by an independent tester (a model). A cut of 1.3 s between the destination and a healthy lender lost 75% of the items, and `move` exited with 0.
The known issue of a lender that pauses during a move had the same cause.

## Cause

The destination first contacted the lenders with its claim, after the commit, when it could only drop the pages of a silent one.

## Fix

Each lender must answer a new heartbeat three times before the commit:

| Who | When | Waits for | Why |
| --- | --- | --- | --- |
| The source | Before its offer | Half of the reply timeout, at least 5 s | The answer proves that the lender has the authorization. A dead lender leaves the list meanwhile. |
| The destination | At the offer | The same | A short outage passes while the tenant serves, and a long one costs no copy |
| The destination | After it has restored the snapshot | Three quarters of the longest pause | The copy can take minutes |

Otherwise the move is refused, with the lender's name. The lists of lenders are added fields, which 0.4.0 skips: moves to and from it work, without the destination's check.
`move` also counts the items of lost lenders now, from `lender_lost_items` in a tenant's status.

## Still open

A lender that falls silent between the last answer and the claim, for over a quarter of `lease_term`, loses its items. That is normally a few milliseconds. Two fixes were considered and not built:
waiting for the claim as long as the ticket is valid breaks the bound on the pause, and adopting pages late needs a cache that holds segments without a lease generation.

## Cost

One round trip to the lenders in the pause, polled each millisecond. The pause was 27 ms in the tester's control.

## Tests

`test_move_keeps_the_pages_of_a_lender_that_pauses_for_less_than_a_lease_term`, which was expected to fail, and `ADestinationLearnsWhichLenderItCannotReach`.
`ALenderThatFallsSilentAtTheCommitKeepsThePages` is expected to fail.
