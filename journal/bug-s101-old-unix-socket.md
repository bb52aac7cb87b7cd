# S101: an old Unix socket kept plaintext access after the tenant required TLS

Found by an independent tester (a model). A table with client certificates replaced the moved settings, and the old socket on another machine still read and wrote.

**Cause.** The source decided once, at the move, whether to forward its Unix socket. The home exempted every Unix client from TLS.

**Fix.** The home knows each connection's origin, and `AccessPolicy::allows_client` refuses a Unix client of another machine while the tenant has TLS, at the admission and at a reload.
The admission's response says so, and the old address then sends none of the client's bytes.

**Cost.** None measurable. A Unix client behind two relays counts as one of another machine.

**Tests.** `test_new_tls_guard_excludes_the_unix_socket_*`, `ForwarderTest.NoByteOfADeniedClient*`.
