# n73: page transfers used a tenth of a very slow link

Found while testing the fix of [n47](bug-n47-evacuation-starts-too-late.md). Behind `tc tbf` at 16 or 32 Mbit/s, a forced drain of 58 MiB with 25 s of notice
started in time, moved about 0.4 MiB/s, and lost nearly all recently read items. At 48 and 80 Mbit/s it lost none of them.

**Cause.** The smallest transfer window, 32 KiB, is a queue of over 4 ms on such a link. When the pacer overshot, the `ReadGate` took that for a
full link and stopped transfers, and the gap needed 1.6 s to recover.

**Fix.** Eight consecutive chunks that are late by a similar time shrink the window to what the link carries within the delay target, down to 2 KiB.
The gap counts for each 8 KiB, so the trickle on a full link keeps its rate. In the simulator, transfers beside 5% of reads use 57 to 95% of a link of 8 to 32 Mbit/s (before: 16 to 63%).
In a tester's forced drain, none of 3,000 recently read items is lost at 16, 24 or 32 Mbit/s (before: 2,975 or more at 16 and 32).

**Failed attempts.** Setting the gap to the queue's delay before the first stop changed nothing: the gate's verdict comes when the gap is that long already.
Shrinking the window for any standing queue cut the transfers of 8 borrowers under 2 ms of jitter to a sixth. Shrinking it only for a deep queue did not help
on a link without a token bucket, where each chunk of 8 KiB is late.

**Cost.** A congested link carries up to four times as many chunks for the same bytes. In the simulator, 64 borrowers that meet a mean jitter of 5 ms with the default
`read_timeout` shed 19% of their reads, not 3%; 1, 8 or 400 borrowers shed as before, and at 3 ms it is 0.2%.

**Test.** `SlowLinkTest.TransfersUseALinkOf8To32Megabits`, whose case of 16 Mbit/s was the expected failure.
