# H110: `evacuate` never completed, and an old address failed for good

Found by an independent tester (a model).

**Symptom.** Each run picked a destination that refused, and left the server drained. After a home's replacement, the old address closed each connection, and the tenant could not move back.

**Cause.** The plan knew nothing of refusals. The replacement lacked the shard's secret, and a destination refused a shard with another one.

**Fix.** `evacuate` plans again without the destination that has refused, and undoes its drain if nothing could move. A destination accepts a new secret, since the operator key guards moves.
An old address gives the secret to each new process of the home that it has verified, after both have proved the operator key.

**Rejected.** Trying the next server after any failure: a loader that prevents the pause would be held once for each server of the fleet.

**Test.** `test_evacuation_passes_over_a_server_with_an_outdated_table` and `test_old_address_forwards_to_a_replaced_home`. Both fail on 0.4.0.

**Cost.** One handshake for each start of a home, from each server that forwards to it. `evacuate --dry-run` still cannot foresee a refusal.
