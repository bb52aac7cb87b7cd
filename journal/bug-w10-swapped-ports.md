# W10: connections stayed with a port's previous tenant

**Found by** an independent tester (a model). After two tenants exchanged `listen`, open connections read the previous tenant's values.

**Cause.** Only the acceptors moved.

**Fix.** As for W9: a connection is closed if its local address is no longer one of its tenant's. Closing it only when another tenant
of this server takes the address would fail fewer requests, but another process can take the address too.

**Cost.** Moving a tenant to a free port now closes the connections to the old one.

**Tests.** `test_exchange_of_ports_closes_only_the_connections_to_them`, `test_narrower_address_keeps_only_its_own_connections`.
