# R14: a tenant's port stayed open to other listeners

**Found by** an independent tester (a model). After a reload between a wildcard and a specific address, another process of the same
user could listen on the port with `SO_REUSEPORT`. A dry run or a rejected reload did the same.

**Cause.** The old and the new socket need `SO_REUSEPORT` to listen side by side. Linux caches the option for the port, and clearing it
on the sockets does not clear the cache.

**Fix.** Any successful bind without the option clears it. After every reload the server binds and closes a socket on an address of
that port that it does not use. The dual-stack wildcard `[::]` leaves no such address, so that socket stops listening and listens again.

Closing the old socket before the new one listens needs no option at all, but refuses connections in every such reload (H14).

**Cost.** Beside `[::]`, a connection that arrives between those two system calls fails.

**Test.** `test_port_is_exclusive_after_a_change_to_or_from_a_wildcard`.
