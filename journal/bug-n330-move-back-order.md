# N330: a move back let a held write overwrite its retry

Found by an independent tester (a model), without any fault. With 1,000 idle connections and a timeout of 40 ms, the older value won after 15 of 32 acknowledged retries over TCP, and 9 of 32 over the Unix socket.

**Cause.** The forwarder dated each returned request with the time of its return, so it ranked behind a retry that waited in a socket with the kernel's time.
The endpoint dates Unix input in the order in which it adopts the connections, which was that of their accepts.

**Fix.** A reclaimed connection keeps the arrival time from the `DeliveryQueue`, or that of its first event during the reclaim. The endpoint adopts the connections in that order. Both variants now show 0 of 32.

**Failed attempt.** Sorting in the forwarder left the Unix socket at 16 of 32, since `attach_tenant_clients` sorted again by accept.

**Cost.** One map entry for each connection with input, and one sort for each move back. Not measured apart from the pause, which varies more.

**Limits, from reading the code.** Returned input of several requests has the time of the last. Two Unix writes race if both arrive between the forwarder's end and the adoption.

**Tests.** `test_write_that_a_move_back_holds_*`, `ForwarderTest.ReclaimedClients*`. Without the fix, the former failed in every run on the Unix socket, and in some over TCP.
