# n44: a tenant at max_remote never left a slow lender

Found by an independent tester (a model). It missed 30% beside an idle server.

**Cause.** The fix of [L32](bug-l32-drain-at-max-remote.md) exempted only recalled pages from the limit, so no replacement could be requested.

**Fix.** The pages at a slow or unreachable lender are exempt too, at the same cost.

**Test.** `SlowLenderTest.TenantAtMaxRemoteLeavesASlowLender`.
