# L108: a neighbor's overwrites stopped all replication

Found by an independent tester (a model). Beside a full cache with 250,000 overwrites a second, on a mostly idle machine, a tenant of carts got no replicas, and a lender's crash cost 21% to 28% of them.

**Cause.** The replicator yielded while the maintenance of all of the server's tenants together kept a quarter of a thread busy. One neighbor's compaction does that.

**Fix.** That test is deleted. `ReplicationBudget` already stops replication when the process keeps 60% of its CPUs busy.

**Cost.** Such a server now spends the CPU and the link for replicas, as an idle one does.

**Test.** `TheMaintenanceOfANeighborDoesNotStopReplication`. The case of a mostly idle link has another cause, and a file of its own.
