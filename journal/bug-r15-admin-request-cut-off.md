# R15: idle admin connections cut off a request in progress

Found by an independent tester (a model).

**Symptom.** 64 idle connections closed one that was waiting for `/v1/fleet`.

**Cause.** At the limit the oldest connection was closed, whatever it was doing.

**Fix.** The oldest one without a pending response is closed. Only if all 64 have one is the oldest of those closed, so that
callers who never read cannot block health checks.

**Test.** `test_idle_connections_do_not_close_one_that_waits_for_its_response`
