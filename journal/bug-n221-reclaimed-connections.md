# N221: after a move back, writes lost their order, and could crash the server

Found by an independent tester (a model), with connections that were opened at the old address after a restart of its server. Writes 100 ms apart in a pause swapped in 22 of 40 trials, and closed connections with writes of one key caused a SIGSEGV.

**Cause.** The restarted forwarder's listener lacked `SO_TIMESTAMPNS`, and every reclaimed connection had the accept index 0. So two connections could have [one rank](bug-n242-equal-ranks.md) in `PendingWrites`.

**Fix.** The forwarder's listener and every adopted socket get the option, and reclaimed connections are numbered in the order of their accepts. Forwarded Unix clients now also have the timestamps of their TCP connection.

**Cost.** Three system calls for each connection at an upgrade. The tester's scripts have no old value in 60 trials, and no crash in 20 pauses.

**Test.** `test_writes_keep_their_order_after_a_move_back_*`.
