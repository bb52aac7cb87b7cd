# B3: a constant 2 ms more round trip turned most gets into misses

Found by an independent tester (a model): 62% of the gets missed, on an idle link.

**Cause.** The read gate doubled its shedding while every reply was late, and never checked that shedding shortened the delay.

**Fix.** A standing queue first closes the gate once, for as long as it needs to drain. `LongerPathDetector` then compares the minimum delays of
intervals. A delay that is unchanged sheds nothing more, and becomes the base after 1 s. Only one that grows or returns turns the gate on. The
design is from an earlier, unreleased attempt, without its rules for jitter.

**Failed attempts**, all from that one and simulated. Accepting a delay within a quarter of the old one ratchets: at 150% load with 64 borrowers,
p99 was 5.8 s. Accepting four equal samples let transfers take most of a full link. Accepting steps below 1 ms mistakes the queue that other
borrowers' gates hold.

**Cost.** A constant queue of other traffic counts as a longer path, so gets are slow instead of shed. Transfers stop for about 2 s after a step.

**Tests.** `SharedLinkTest.LongerPath*` and `PathThatGetsLonger*`; `SlightOverloadIsNoLongerPath` guards the converse.
`test_full_link_sheds_reads_and_loses_no_page` expected shedding under a constant delay, which is this bug. Its delay now grows.
