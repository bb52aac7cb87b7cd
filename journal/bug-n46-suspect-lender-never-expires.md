# n46: a suspect lender blocked keys and replies without a bound

Found by an independent tester (a model). Behind a delay of 300 ms, `add` was refused for expired keys, and a begun reply waited, for as long as heartbeats were answered.

**Cause.** The first fix of [L33](bug-l33-full-link-drops-lease.md) never ended such a lease, and the replies at a silent lender relied on that end.
Only the lender had an item's expiry.

**First attempt.** The lease ended after 30 s of unreachability. That left the keys blocked for 30 s, and brought L33 back for longer congestion.

**Fix.** Each upload leaves its records' expiries at home (`RecordExpiries`), so an expired item is absent for every command without a read. A begun
reply stops waiting after 30 s of suspicion, and the lease stays.

Letting `add` replace any unreadable item after a lease term was rejected, since it grants a held lock twice. That remains only for an item whose expiry did
not fit the memory bound, in a segment in which some item has expired, after 30 s.

**Cost.** At most 256 KiB or 1/256 of a tenant's size, 64 bytes for each borrowed segment with an expiry, and one scan of each uploaded segment's headers.

**Tests.** `LenderOutageTest.Add*`, `LenderOutageTest.ReplyThatHasBegunEndsAfterALongOutage`, `RecordExpiriesTest.*`, `PageIoTest.LongSuspicion*`.
