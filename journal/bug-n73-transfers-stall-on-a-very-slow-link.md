# n73: page transfers use a tenth of a very slow link

**Open.** Found while testing the fix of [n47](bug-n47-evacuation-starts-too-late.md). Behind `tc tbf` at 16 or 32 Mbit/s, a forced drain of 58 MiB with 25 s of notice
started in time, moved about 0.4 MiB/s, and lost nearly all recently read items. At 48 and 80 Mbit/s it lost none of them.

**Cause.** The smallest transfer window, 32 KiB, is a queue of over 4 ms on such a link. When the pacer overshoots, the `ReadGate` takes that for a
full link and stops transfers, and the gap needs 1.6 s to recover.

**Failed attempt.** Setting the gap to the queue's delay before the first stop changed nothing: the gate's verdict comes when the gap is that long already.

**What remains.** The window and the chunks would have to shrink with the link's rate. That changes the flow control of every link, and there was no time to validate it.
A larger `read_timeout` scales the limits on delay: with 500 ms, the drain at 32 Mbit/s lost none of those items.

**Test.** `SlowLinkTest.TransfersUseALinkOf16Megabits`, expected to fail.
