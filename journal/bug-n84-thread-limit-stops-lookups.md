# N84: an accepted thread limit stopped all name lookups

Found by an independent tester (a model).

**Symptom.** At the lowest `ulimit -u` with which it started, a server borrowed nothing from servers that advertise host names,
and evicted three quarters of its items.

**Cause.** Every lookup thread started on demand.

**Fix.** One starts with the server and stays. Further ones remain optional.

**Test.** `test_exhaustion.py::test_resolves_a_peers_name_without_a_new_thread`
