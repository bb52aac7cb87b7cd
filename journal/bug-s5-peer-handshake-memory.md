# S5: unauthenticated peer connections exceeded the memory budget

**Found by** an independent tester (a model). Nine bytes on each of 1,024 connections took 170 MiB.

**Cause.** OpenSSL allocates and clears the length that a ClientHello announces, up to 128 KiB, besides its record buffers.

**Fix.** The accepting side creates no TLS state until it has the whole first record, which must be one ClientHello of at most 4 KiB.
OpenSSL refuses that at once unless its sender has a key or replays a recorded one. Checking only the announced length would have left
OpenSSL's other buffers to every silent connection.

**Tests.** `TlsStreamTest.LongOrFragmentedClientHelloIsRefusedFromItsHeader`, `TlsStreamTest.ClientHelloMayArriveByteByByte`.
