# S3: an IPv6 block in `allow` admitted every IPv4 address

Found by an independent tester (a model).

**Symptom.** With `allow = ["10.0.0.0/8", "::/0"]` or `"::1/64"`, a client at 192.0.2.7 could store a value.

**Cause.** IPv4 addresses are kept in their IPv4-mapped form, ::ffff:a.b.c.d, which lies in every IPv6 block whose prefix is all
zeros.

**Fix.** `Network::contains` matches an IPv4 address only with a block of at least 96 bits, which is what an IPv4 block is parsed
to. A configuration that relied on `"::/0"` alone must add `"0.0.0.0/0"`, as the manual always said.

**Test.** `AddressTest.Ipv6NetworksContainNoIpv4Address`
