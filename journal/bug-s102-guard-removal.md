# S102: a forwarded connection outlived the removal of the last guard

Found by an independent tester (a model). A remote client that had never logged in could read and flush once a reload had removed `password_file` from a tenant on loopback.

**Cause.** The admission had a stricter rule for forwarded clients than the reload, since a connection did not remember that it was forwarded.

**Fix.** Its socket keeps the origin, also through an upgrade, and both use `AccessPolicy::allows_client`.

**Cost.** 32 bytes for each connection.

**Test.** `test_removal_of_the_last_guard_*`.
