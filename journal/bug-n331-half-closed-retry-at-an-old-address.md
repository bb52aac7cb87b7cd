# N331: an open connection's write overwrote its half-closed retry at a paused old address

Found by an independent tester (a model). The retry followed 200 ms later on a new connection, and the older value won in up to 4 of 10 trials. 0.4.0 has it too.

**Cause.** The forwarder put every closed connection of a pause before every open one, because the last packet of a closed one, such as a `quit`, can follow the retry of its write.

**Fix.** A connection that has received one packet in all (`tcpi_data_segs_in`) is dated exactly. It keeps that position, less one kernel tick, unless a later closed connection must come first. The script now shows 0 of 10.

**Rejected.** Ordering all connections by their last packets would reverse a write, its retry and the write's `quit`, which is more common. The home tells these apart by parsing, and the forwarder cannot.

**Cost.** A second sort of each selection. No further system call.

**Still open.** A retry that closes on a used connection, with several packets, or on a Unix socket. A used connection needs the packet count from before the pause, and so a system call for each request.

**Test.** `test_half_closed_retry_follows_an_open_*`. Its pooled case is expected to fail.
