# n261: credit never returned after an oversized import

Found by an independent tester (a model). After an import of over 19 times its size had expired, an empty tenant evicted 67% of a load of 3 times its size, beside 2 GiB of idle memory.

**Cause.** Credit ended by the surge's frontier, a high-water mark that only a flush or a higher share of new keys reset. And the shadow queue found expired keys only after thousands of events.

**Fix.** Credit has a mark of its own. It starts over once half of its bytes are deleted or expired, or no key has been used for `idle_age`. The queue also sweeps when half of its keys have expired.

**Failed attempt.** Counting only the bytes used within `idle_age` gave a slow, endless scan credit for ever, and failed `ScanReturnsItsCredit`.
So a load that follows an import without a TTL within `idle_age` still looks like the same scan.

**Cost.** At most one further sweep a second. n260 has the simulated reads.

**Tests.** `ActiveBytesTest.CreditReturns*`.
