# W8: "too large" was sent before the value had arrived

Found by an independent tester (a model). Binary spymemcached took the early reply for a protocol error, failed over to another
shard and later read an old value. twemproxy closed its shared connection, which failed other clients' gets.

Cause: the decoders added the error together with the removal of the old value, as soon as they had the command.

Fix: the removal stays there, as a request without a reply, and the decoder adds the error after the last discarded byte, in all three
protocols. Errors for a malformed line stay immediate, as memcached's text errors are: client libraries do not send such lines.

Cost: a client that announces an oversized value and never sends it gets no reply, as with memcached.

Tests: `TextProtocolTest.OversizedValueIsRefusedAfterItsLastByte`, and the same in `BinaryProtocolTest`.
