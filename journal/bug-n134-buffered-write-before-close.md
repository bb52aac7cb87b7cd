# N134: a buffered write before a close deletes a key that another client has written (open)

Found by an independent tester (a model).

**Symptom.** php-memcached with `OPT_BUFFER_WRITES` sends a `set`, `quit` and a half-close when its object is destroyed. If
another client had written the key since the connection's previous request, the key was missing in 200 of 200 trials. Release
0.2.0 stores it. The client's defaults and `OPT_NOREPLY` lose nothing.

**Cause.** R1's rule dates a `set` that asks for a reply, and whose client has closed, by the connection's previous request.

**Fix.** None. Trusting the `quit` was considered, and not built: a client that times out and then sends `quit` produces the same
bytes, and a retransmission delivers them in one segment. That would pay for a kept write with an old value.

**Test.** `test_buffered_write_before_a_close_is_stored` is expected to fail.
