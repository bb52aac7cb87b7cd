# W9: a renamed tenant's port served two caches

**Found by** an independent tester (a model). During a reload that renamed a tenant, a pool wrote 1 to the new cache and then 2 to the
old one, and a new connection read 1.

**Cause.** The old tenant lost its listener at once, but its connections were closed later, on the thread that stops it.

**Fix.** A reload first takes from every tenant the addresses that it loses, and waits until each worker has closed the connections to
them (`Endpoint::release_addresses`). Only then does any tenant accept on a new address.

**Cost.** The control thread waits for one task on each worker, for each tenant whose addresses change.

**Test.** `test_renamed_tenant_serves_no_connection_after_its_successor_has`. Without the fix it fails only if it wins the race.
