# n166: clients that stalled within multi-gets blocked other long multi-gets (open in part)

Found by an independent tester (a model).

**Symptom.** 2,000 clients each sent 40 KB of a `get` line and stalled. A healthy client's complete line of 37 KB was answered
after 391 s. Release 0.2.0 does the same.

**Cause.** Between three quarters of `max_buffered` and all of it, only the connection that had the lines' turn could be closed.
Each stalled waiter in turn read its bytes, and got a whole new second. Those that held the three quarters were never closed.

**Fix.** While lines wait on any worker, every client that has stalled for 1 s with a line is closed. The kernel's idle time
counts, so a wait for the turn does not restart that second. The same case is now answered in 1 ms.

**Failed.** Closing all stalled lines without the idle time left a wait of over 60 s with a `max_buffered` of 4 MiB. Using the
idle time only for the turn's owner left 19 s in the first case.

**Open.** If the waiting lines alone fill three quarters, they are still closed one at a time, since the server knows that a line
has stalled only once it has read all of it. With 8,000 such clients, a line waited for over 30 s on a busy machine.

The owner of the turn also keeps it until its client has read the replies (H10). With 3,500 clients that read them at 200 KB/s,
another long line had no reply within 25 s. `test_slow_readers_beyond_the_buffers_delay_no_other_line` is expected to fail.

**Cost.** A client whose packets are lost just after it has waited 1 s for its turn can be closed.

**Test.** `EndpointTest.WaitingLineClosesAllStalledLines`, which fails without the fix.
`test_stalled_lines_beyond_the_buffers_delay_no_other_line` is expected to fail.
