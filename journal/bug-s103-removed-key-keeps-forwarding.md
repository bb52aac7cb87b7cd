# S103: forwarded connections outlived a removed cluster key

Found by an independent tester (a model). The home replaced its key, and still served the connections of the excluded server.

**Cause.** A forwarded connection leaves its peer session at the admission, and nothing remembered the key.

**Fix.** Closing each connection whose handshake used the removed key would close all of them in the last step of a rotation, and default clients would fail over.
So every admission, and a heartbeat each second and at each change of keys, carries a MAC under each of the sender's keys, bound to that session. The receiver keeps the latest, and can verify it with a key that it gets only later.
When a server removes a key, it closes the connections of each peer that has proved none of the remaining ones. That holds in both directions. A peer is its source address and its node hash.

**Cost.** One message a second for an old address with clients. A removal in the second after an upgrade closes all forwarded connections, and so can a rotation with a server of 0.4.0, which proves one key only.

**Tests.** `test_removed_cluster_key_ends_*`, `test_forwarded_connections_survive_a_key_rotation`.
