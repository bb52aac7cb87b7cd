# N333: a key rotation closes the connections that an old address of 0.4.0 forwards (open)

Found by an independent tester (a model). The last step of a rotation closed a persistent connection that a server of 0.4.0 forwarded to one of 0.5.0. Two servers of either release keep it.

**Cause.** The fix of [S103](bug-s103-removed-key-keeps-forwarding.md) closes the connections of a peer that has proved none of the remaining keys. A server of 0.4.0 proves only the key of an admission, and sends no heartbeat.

**Why it stays.** To the home, such a server looks like one that the new key excludes. Exempting it would let any excluded server keep its connections by omitting the proof. The upgrade steps say to upgrade both servers first.

**Test.** None, since the suite has no program of 0.4.0. `test_forwarded_connections_survive_a_key_rotation` covers one release.
