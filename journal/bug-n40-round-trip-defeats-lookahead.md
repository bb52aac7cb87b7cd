# n40: a round trip above the lookahead's wait let an abandoned write win

Found by a tester (a model): `set k old`, a 300 KB set and a close at a paused server gave the old value in 6 of 20 trials at a round trip of 2.6 ms.

Cause: the server waited a fixed 1 ms for the bytes, and the close, that the window had held back.

Fix, with n36: it waits 8 of the connection's shortest round trips, from 1 to 20 ms. The tester's script then gave 0 of 20 at 3.1 ms, and 1 of 20 at
0.7 ms, through a Python relay on a saturated machine.

## Longer delays

A round trip above 20 ms, jitter or a lost packet still outlasted that wait. A longer wait for everybody would slow ordinary pipelines, and lose
ordinary writes (n36). Two signs tell the cases apart. A client abandons requests only after a timeout, so the backlog has waited for the server. And a
window is cut by bytes, so it rarely ends where a request does, while a client that has nothing more to send always does.

So if 32 KiB have waited for 10 ms and end within a request, the server waits up to 1 s for the rest before an overtaken write, and the rest keeps
the backlog's date. The waiting time comes from the receive timestamp. It dates nothing: if it is wrong or missing, the shorter wait applies. At
a round trip of 31 ms, the tester's script gave the old value in 18 of 20 trials before, and in 0 of 20 after.

The first version attempted the write again after each millisecond of the wait. Every attempt left a record in the log, which filled a page of the test's cache.
The write now rests until the lookahead has ended.

Cost: after such a stall, a client that itself pauses within a request waits up to 1 s for an overtaken write. If it closes within that second, its
keys that others have written meanwhile miss.

Tests: `EndpointTest.DelayedRestOfAStalledBacklogOverwritesNoNewerWrite`, `StalledBacklogWhoseRestNeverComesIsStored`.

## Still open: a close that comes after the write's execution

Take a `set` W that has begun to arrive, another connection's complete `set` V of the same key, and then the rest of W. Both connections stay
open and silent for longer than the server waits. Three histories give the server these same bytes at the same times:

| History | A get must not return |
| --- | --- |
| W was abandoned, V is newer, and the network holds W's close | W |
| V was abandoned, and the network delayed it and holds its close. W is newer. | V |
| Two healthy clients race, and wait for their replies | A miss, since both writes were acknowledged and fit |

The third history forces the server to answer after a bounded time, and the network can hold a close for longer. Whatever a get then returns is wrong in
one of the three. This also refutes ordering W ahead of V because its first byte came first: that only exchanges the first history for the second. A
longer wait covers more delays, but never all.

Not built: invalidating the key afterwards, if the reply draws a reset. The old value would still be served until then, `noreply` and half-closes draw
none, and a healthy client that closes with a reset would lose an acknowledged write.

Test, expected to fail: `test_write_whose_close_the_network_delays_does_not_overwrite_a_newer_one`, which is the first history.
