# N215: a new server at a retired one's address ignored its own table

Found by an independent tester (a model), in a review of [the shard directory](shard-directory.md).

**Symptom.** It took the retired server's shard name, and that shard had moved.

**Cause.** [The fix of W106](bug-w106-renamed-source.md) could not tell a replacement from a new server.

**Fix.** `forget` says that no client uses the server any more, so it ends the takeover of its shard names. The ports stay reserved, so that forgetting a running server closes no old address.

**Test.** `test_new_server_at_the_address_of_a_forgotten_one_starts_a_new_shard`. The tester's script holds.

**Cost.** A replacement must start before its earlier name is forgotten, as the runbook says.
