# n107: a drain under `max_bandwidth` evicted the borrower's items

Found by an independent tester (a model), in the fix of n43. A client wrote values of 900 KB at a fifth of the limit while a lender was drained, and 16 to 44 of about 137 were lost. The drain reported no loss.

**Cause.** The evacuation used the whole limit, and its survivors took the free local slots. A write then waited 200 ms, and made the cleaner evict.

**Fix.** `max_bandwidth` does not count towards a write's bound while pages are being released, nor for a second afterwards. A throttled evacuation fills only an eighth of the transfer pipeline, and may start
one more read-back for each client segment. Six runs of the tester's script lost nothing, and their longest set took 0.20 s.

**Failed.** The first rule alone left 0 to 6 losses, as before n43's fix: sets took up to 0.5 s, and a brief real lag made them evict. The pipeline limit without the read-back for each client segment let writers
starve the evacuation: at 60% of the limit a drain took 30 s instead of 18 s.

The limit first applied also without writers. An independent tester (a model) showed that a drain over a link with latency then took 1.6 times as long, and lost 10% of the items at the
end of a short notice. It now applies only for 2 s after clients have filled a segment (`AThrottledEvacuationWithoutWriters*`).

With writers, such a drain was still that much slower: at 20 ms and 20 MiB/s it used up a notice of 15 s, and lost 496 and 837 of 5,400 items. The limit ignored the segments that are in
flight without queueing. It now adds `max_bandwidth` times the base round trip, which is nothing on a short link. That drain takes 9.9 s and loses nothing
(`AThrottledEvacuationWithWriters*`, which fails without the addition).

**Cost.** While pages are being released under `max_bandwidth`, one write can wait longer than 200 ms, as long as some writer gets a slot in each 200 ms. A kept item goes before that bound.

**Test.** `LaggingLenderTest.AWaitForMaxBandwidthEvictsNothingWhilePagesAreReleased`, which fails without either part.
