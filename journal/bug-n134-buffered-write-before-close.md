# N134: a buffered write before a close deletes a key that another client has written (open)

Found by an independent tester (a model).

**Symptom.** php-memcached with `OPT_BUFFER_WRITES` sends a `set`, `quit` and a half-close when its object is destroyed. If
another client had written the key since the connection's previous request, the key was missing in 200 of 200 trials. Release
0.2.0 stores it. The client's defaults and `OPT_NOREPLY` lose nothing.

**Cause.** R1's rule dates a `set` that asks for a reply, and whose client has closed, by the connection's previous request.

**No server can fix it.** Take these two histories, in which B has read the key at time 0, and A's `set` is answered at time 2:

1. B sends its `set`, `quit` and a half-close at time 3.
2. B sends its `set` at time 1, and the packet is lost. It times out, sends `quit`, closes, and retries as A. Its kernel retransmits all of that at time 3.

The server gets the same bytes at the same times, and a retransmission carries no mark. B's value is the newer in the first history, and A's in the second. Only a miss is right in both. With packets dropped for 1.2 s,
real processes gave the second history, `quit` included, and the key missed in 20 of 20 trials. Trusting the `quit` would have served the old value there.

**Test.** `test_buffered_write_before_a_close_is_stored` is expected to fail. About 1 trial in 80 keeps the value, for an unknown reason, so it has 10 trials and its mark is not strict.
