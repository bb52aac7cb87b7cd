# H11: a silent name server delayed SIGTERM and `status`

Found by an independent tester (a model).

**Symptom.** With six members that advertise host names, one dashboard request delayed SIGTERM by 50 s, and `status --timeout 1s`
took as long.

**Cause.** Asio resolves one name at a time on one thread, which its context joins. The timeout began only after the lookup.

**Fix.** The HTTP client uses the transport's `AddressResolver`, whose lookups run on detached threads and whose old answers
outlast an outage. The timeout covers the lookup. At a shutdown the proxy starts no further call, so a large fleet of silent
members costs one timeout.

**Test.** `test_the_timeout_includes_the_lookup_of_a_host_name`
