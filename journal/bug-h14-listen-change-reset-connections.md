# H14: a change of `listen` reset connections

**Found by** an independent tester (a model). Clients that connected during a reload between a wildcard and a specific address were reset.

**Causes.** Closing the old socket reset its accept queue. A specific socket kept attracting connections until it was closed, although
the wildcard already listened. And destroying an acceptor dropped a connection that `async_accept` had taken but not yet delivered.

**Fix.** The old socket is bound to an interface index that does not exist, so new connections reach its successor. After 20 ms for the
handshakes in progress, its queue is accepted, and it is closed. Acceptors wait for readiness and accept synchronously.

**Cost.** New connections wait up to 20 ms during such a reload. A handshake that takes longer is still reset.

**Test.** `test_change_to_a_wildcard_and_back_resets_no_connection`.
