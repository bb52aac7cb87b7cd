# n96: one stall during a rate sample cost all borrowed items

Found by an independent tester (a model). A lender stalled for 0.4 s at the start of a drain with 20 s of notice. Its borrower vacated everything after 2.5 s,
before a replacement joined, and lost about 11,990 of 20,000 items.

**Cause.** The fix of [n47](bug-n47-evacuation-starts-too-late.md) trusted a single sample, and took the next one after the release that it had scheduled.

**Fix.** The rate is the higher of two consecutive samples, and falls only if the second started after the first had ended. A sample below half of the rate
is repeated after 250 ms. One whose read fails at a suspect lender is discarded. The tester's case loses no item, with a pause or with packet loss.

**Cost.** One more sample in the first notice of a lease. A slow link is known one sample and 250 ms later, and not at all if less than 2 s of notice then remains.
Stalls in two consecutive samples still count as a slow link. In three drains at each of 40, 48 and 64 Mbit/s, the evacuation began after 2.6 to 10 s
(before: 2.5 to 8.3 s), with losses in the same range.

**Test.** `LeaseTest.StalledRateSamplesDoNotShortenANotice`. `LeaseTest.BorrowerOnASlowLinkStartsToVacateInTime` now supplies two samples, with the same release times.

With the rate taken from the last sample alone, `StalledRateSamplesDoNotShortenANotice` fails.
