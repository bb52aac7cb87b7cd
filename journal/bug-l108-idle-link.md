# L108: carts on a mostly idle link get no replicas (open)

Found by an independent tester (a model). A tenant of 16 MiB stored 12 Mbit/s of carts over a link of 100 Mbit/s to four lenders. One lender's crash lost a third of the carts
that were over 10 s old. Over 1 Gbit/s it lost none.

**Cause.** On such a link the windows stay under 32 KiB, so the lenders count as link-limited whenever a transfer runs. With a first copy in flight, replication then yields for 4 s.
Its own read-backs add to that: they start at all lenders at once, queue for 10 ms, and stop the transfers.

**Failed attempts.** Real processes, two or three runs each. Without a change, 32% of those carts were lost.

| Variant | Lost |
| --- | --- |
| Replication yields to a limited link only while a quarter of the upload pipeline is in use | 23% |
| Also, a limited lender without a transfer counts as idle | 18% to 20% |
| Instead, copies wait for a limited lender's window rather than skip it | 14% to 24% |

The last one also failed two tests that keep replicas off a lagging link, where they have [cost items](replicas-check.md). None was kept.

**Not tried.** Report a lag only while the link has been busy for most of the recent time, and read back one segment at a time on a link with small windows.
The same flag decides whether fills wait, so that needs a run of the main job.

**Test.** `IdleLinkTest.CartsOnAMostlyIdleLinkGetReplicas`, which is expected to fail.
