# n40: a round trip above the lookahead's wait let an abandoned write win

Found by a tester (a model): `set k old`, a 300 KB set and a close at a paused server gave the old value in 6 of 20 trials at a round trip of 2.6 ms.

Cause: the server waited a fixed 1 ms for the bytes, and the close, that the window had held back.

Fix, with n36: it waits 8 of the connection's shortest round trips, from 1 to 20 ms. The tester's script then gave 0 of 20 at 3.1 ms, and 1 of 20 at
0.7 ms, through a Python relay on a saturated machine.

Still open: a delay beyond that wait, from jitter or a lost packet. The server then sees an open connection that has paused, which is also what a
healthy client looks like. Invalidating in that case would delete keys whenever two open clients race with large pipelines. A longer wait after a
stall of the server would narrow the window, and was not tried for lack of time.

Test, expected to fail: `test_write_whose_close_the_network_delays_does_not_overwrite_a_newer_one`.
