# H106: clients whose long get lines waited for memory were closed

Found by an independent tester (a model): 150 clients of a Unix socket, with lines of 1.1 MB.

**Cause.** The server's own wait for memory counted as the client's stall. So did the time in which it read the line, since a Unix socket has no activity times.

**Fix.** Neither counts. A line that has begun to be read ahead also gets memory before the others.

**Failed.** Without that priority, all lines took turns, filled the pool, and finished one at a time: the script timed out after 70 s. With it, the script takes 7 s, and closes nobody.

**Cost.** A client that stalls within such a line is closed only after the server has read what it sent. So many of them delay another line that needs this memory for longer than before. I did not measure that.

**Test.** `test_client_whose_long_line_waits_for_memory_is_not_closed`.
