# N129: an owner evicted while a neighbor waited for its uploads

Found by an independent tester (a model).

**Symptom.** An owner had lent its empty half to a neighbor that also borrowed from another server. While that server was paused for 1 s,
or under a low `max_bandwidth`, the owner lost 10% to 35% of carts that fit its size.

**Cause.** A remote holder is fenced when the owner cannot wait. A local one only got a release, for which it waited for the network
without a bound.

**Fix.** The policy names the arriving pages that an owner's protected items need now. For those the holder evicts at once if its lenders
lag or are stalled, after 10 ms under `max_bandwidth`, and otherwise after 100 ms. It also moves a segment that is being uploaded out of the page.

The first attempt tested only for lag and `max_bandwidth`. A paused lender that gets no reads never counts as lagging, so those cases still failed.

**Cost.** The holder loses items beyond its size instead: 3,452 in the 1 s pause, where the owner had lost 2,645.

**Tests.** `OwnerWaitTest` and `LocalPoolTest` use the new interface. `WiringTest.OwnerDoesNotWaitForTheUploadsOfItsNeighbor` covers the path from the policy to the cache: without the market's call
or the executor's, the owner keeps 995 of 3,000 items. The tester's script lost carts in three pauses and two bandwidth limits
without the fix, and none with it. Its controls lose nothing in either tenant.
