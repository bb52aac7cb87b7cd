# n126: after a set of 32 KiB, a sequential client's last write and close deleted the key

Found by a tester (a model). B stored 40 KB, A stored a cart, B read the cart, stored it with `noreply` and closed. The cart was gone in 195 of 200 trials. With more large
values in between, that happened also 700 ms after A's write.

**Cause.** Any burst of 32 KiB counted as a backlog, also one request whose reply the client had awaited, and each further one passed the date on.

**Fix.** A request that arrives by itself, is read within 1 ms, and is answered before any further byte arrives, ends the backlog. Its client has had no reason to time out. The tester's scripts
then lost 0 of 1,200 and 0 of 60. The scripts of n34, n40 and n102 gave no old value. Half-closed pipelines of large sets at a server paused for 0 to 3 ms gave none in 8,088 trials with an MTU of 64 KiB,
and 4 in 974 with one of 1,500 (before: 2 in 901, with the same value size and TCP state; presumably paced segments that came after the backlog delay).

**Rejected.** Ending a backlog at any request boundary: with large segments a window usually ends at one, and with short requests one packet in a few dozen does.

**Limit.** After a large pipeline, or a large value without a reply, the date lasts until the backlog delay has passed or a single request has been answered. On a tenant without writes, an idle worker notices that
delay's end up to 5 ms late. That was left, since it also covers paced senders.

**Test.** `InputArrivalTest.OnlyAPromptReplyToASingleRequestEndsABacklog`, which failed without the fix.

**Open.** On a loaded machine the same script still lost 19 of 16,800 carts, probably where the large set had waited over 1 ms.
Raising the 1 ms would bring back old values. In one history B awaits the reply to its large set, and then writes the cart. In the other, B has sent both at once and closed, a window has ended with the large set, and the
reply's acknowledgment releases the rest. If the large set has waited in the socket, the server sees the same bytes one round trip after its reply in both, and A's write in that wait is the older in the first and the newer in the second.
Only a miss is right in both. No change was built.
`InputArrivalTest.RequestAfterALateReplyToALargeValueHasItsOwnDate` is expected to fail.
