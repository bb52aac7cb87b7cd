# N11: borrowed large values never expired after a touch

Found by a tester (a model). 1,100 values got a TTL by `touch`, stayed after it, and live ones were evicted in their place.

**Cause.** A touch changes a chain at home, but a remote segment's expired share came only from samples that were taken at its upload.

**Fix.** An overflow segment lists the ids of its chains. The inspection removes the expired ones, without a read, and their chunks count as garbage.

**Test.** `ExpiryTest.ARemoteLargeValueExpiresAtTheTimeOfItsTouch`.
