# L119: sessions that all hit without trading missed with it

Found by an independent tester (a model). A tenant of 64 MiB stored 100 Mbit/s of sessions over a link of 60 Mbit/s, and read each once, among its newest 46 MiB. 13% to 17% of the gets missed.

**Cause.** The simulator showed no miss until both tiers together held three times those 46 MiB. A local cache hits because `SingleReadDetector` evicts read sessions first.
It counts a read as late from a third of a turnover on, and a turnover is that of both tiers. So it turned off as the tenant grew, although the local tier still evicted at its own size,
and read sessions then displaced unread ones.

**Fix.** While the local tier evicts for its link, that age is scaled by the local share of the capacity.

**Failed attempt.** The ratio of the two tiers' cutoffs changed nothing. The planner's rule for writers that may not wait, which was the suspect, is not involved.

**Still open.** The misses return once the tenant has borrowed about four times its local size: after 45 s instead of 15 s in the simulated case. The likely cause is that an epoch is 1/32 of both tiers,
and no item is evicted in the epoch of its last access. The read sessions of one epoch then exceed the 9 MiB that the local tier has to spare. Shorter epochs would overflow the ages of remote items.

**Cost.** None measured.

**Test.** `SessionsThatOutrunTheLinkHitAsInALocalCache`, whose second phase is expected to fail. In the tester's script no get missed, in three runs.
