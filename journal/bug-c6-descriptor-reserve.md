# C6: clients took the descriptors that were reserved for peers

**Found by** an independent tester (a model). Under `ulimit -n 256`, clients left 7 descriptors, and the first borrower aborted the server.

**Causes.** The server's own descriptors came out of the reserve. And the page server opened its event loops on first use, which throws.

**Fix.** Clients get what remains after the server's own descriptors and the reserve, and listening sockets that a reload adds come out of
the clients' part. Event loops open their descriptors at the start (see R9).

**Cost.** Under a low limit, about 40 to 80 fewer client connections.

**Test.** `test_clients_leave_the_reserved_descriptors_to_a_borrower`.
