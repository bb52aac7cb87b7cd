# S4: a host name of a loopback address skipped the `Host` check

Found by an independent tester (a model).

**Symptom.** With `admin_listen = "cache-017:7401"`, which Debian resolves to 127.0.1.1, a request with a foreign `Host` header
was answered.

**Cause.** The check asked whether the configured text is a loopback address, and knew only the name `localhost`.

**Fix.** With a host name in `admin_listen`, the check applies to every caller that comes from a loopback address. The name itself
is an accepted `Host`.

**Test.** `test_a_host_name_of_a_loopback_address_refuses_a_foreign_host_header`
