# H111: one key with a space stalled warming from memcached 1.6.9

Found by an independent tester (a model). The copy never ended, and misses often did not read through.

**Cause.** That release refuses the flag `b`. Any error closed the link, which restarted the dump.

**Fix.** A `CLIENT_ERROR` for the fetch of a key in base64 skips that key, and sets `last_error`. A write of such a key still ends warming, since the source cannot be invalidated.

**Cost.** Such keys are not copied from those releases: 20,000 of 20,001 items in the tester's script, which imitates the refusal with a proxy.

**Test.** `WarmerTest.SourceWithoutBase64Keys*`.
