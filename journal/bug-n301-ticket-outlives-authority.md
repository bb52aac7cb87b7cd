# N301: a session ticket resumed after the client's authority had expired

**Found by** an independent tester (a model), on real processes. A full handshake was refused, but a ticket resumed, and each resumption issued a new one, without an end.

**Cause.** `check_ticket` checked only the client's own certificate, since a ticket lacks the chain.

**Fix.** The verification records the first expiry of the whole chain in the session, beside the authority's digest. That replaces the check of the client's certificate.

**Cost.** 8 bytes in each ticket of a client with a certificate.

**Test.** `test_session_does_not_outlast_its_authority`, with a renewed ticket and both TLS versions.
