# C2: one admin request took memory without a limit

Found by an independent tester (a model).

**Symptom.** A request with `Transfer-Encoding: chunked` and an endless chunk header was buffered until the server ran out of
memory. It needed no key.

**Cause.** Beast's header and body limits cover neither a chunk's header nor the trailers, and the read buffer had no maximum.

**Fix.** The buffer holds at most 32 KiB, and an overflow is answered with 413. The HTTP client had the same buffer, and is
limited too. The dashboard's proxy accepts 8 MiB from a member, instead of 256.

**Test.** `test_an_endless_line_in_a_chunked_body_is_refused`
