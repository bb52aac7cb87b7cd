# n166: clients that stalled within multi-gets blocked other long multi-gets (open in part)

Found by an independent tester (a model).

**Symptom.** 2,000 clients each sent 40 KB of a `get` line and stalled. A healthy client's complete line of 37 KB was answered
after 391 s. Release 0.2.0 does the same.

**Cause.** Between three quarters of `max_buffered` and all of it, only the connection that had the lines' turn could be closed.
Each stalled waiter in turn read its bytes, and got a whole new second. Those that held the three quarters were never closed.

**Fix.** While lines wait on any worker, every client that has stalled within a line is closed. With 1,400 such clients, the line is
now answered in 1 ms. With 2,000 it took 0.07 s in one run, and 14 s in another.

**Failed.** Counting the kernel's idle time, so that a wait for the turn does not restart the second, answered the 2,000 in 1 ms.
But it closed healthy clients (n183), and was undone.

**Open.** If the waiting lines alone fill three quarters, they are still closed one a second, since the server knows that a line
has stalled only once it has read all of it. With 1,000 lines of 100 KB, another waited for over 30 s. The owner of the turn also
keeps it until its client has read the replies (H10). With 3,500 clients that read them at 200 KB/s, another long line had no
reply within 25 s.

**Test.** `EndpointTest.WaitingLineClosesAllStalledLines`, which fails without the fix.
`test_stalled_lines_beyond_the_buffers_delay_no_other_line` and `test_slow_readers_beyond_the_buffers_delay_no_other_line` are
expected to fail.
