# L30: a drain gave up after 2 s

Found by an independent tester (a model). A drain with minutes of notice lost up to all remote items if the idle server paused for 4 s.

**Cause.** A borrower without a replacement vacated growing shares of its pages from 2 s on, and all of them after half of the notice. The
2 s served a tenant at `max_remote` (L32), and shortened drains that had nowhere to go.

**Fix.** The replacement timeout is gone. Pages without a replacement are vacated only in the time that this takes before the notice ends.
Empty pages return at once, now also those of a reservation, which would otherwise have held a drain for its whole notice.

**Cost.** A drain with no idle memory lasts for its notice instead of 4 s.

**Test.** `LeaseTest.DrainWaitsForAReplacementThatComesLateInItsNotice`.
