# B105: TLS refused clients that memcached admits, lost tickets, and accepted unusable certificates

**Found by** independent testers (models), on real processes.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| A Java client with certificates of two authorities was refused | The request named no authority, so Java sent its first | It names them. For a client's own certificate in the file it names the issuer, by which that client selects. Beyond 8 KiB it names none, as before. | `test_certificate_request_names_the_authorities` |
| A ClientHello in two records was refused if they arrived apart | That refusal kept OpenSSL from holding an announced 128 KiB | The stream keeps up to one record's length until the message is complete | `test_client_hello_may_span_records_*` |
| No ticket resumed after an upgrade or a move, which also close every TLS connection | Each context had new random keys | The saved endpoint and the move's snapshot carry them. The session's context is a digest of the certificates, so inherited keys resume nothing under other ones. | `test_session_resumes_after_*` |
| A reload accepted a server key on secp256k1, and a client authority of RSA 1024 | OpenSSL finds out only in a handshake | Reading a configuration answers one default ClientHello in memory. A weak authority counts as an expired one: the file needs one that is neither. | `test_check_config_names_the_line_and_the_cause` |

**Not chosen.** Deriving the ticket keys from the private key needs no saved state. But that key would then open recorded TLS 1.2 sessions, and forge tickets that pass for a client's certificate.

**Cost.** 80 bytes of saved state, in appended fields that 0.4.0 skips. One signature for each TLS tenant when a configuration is read, and up to 8 KiB in a handshake. Neither was timed.
Tickets of 0.4.0 end at the upgrade from it.
