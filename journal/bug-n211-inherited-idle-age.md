# N211: a move dropped the `idle_age` that a tenant inherited

Found by an independent tester (a model).

**Symptom.** From a server with 7 d to one with 5 s, 36% of the carts were sold to the new neighbor.

**Cause.** Only the table moved, and the destination applied its own `[trading]`.

**Fix.** The offer has the source's value. It becomes the tenant's own if the destination's differs, and a table there must give the same result.

**Test.** `test_tenant_keeps_the_idle_age_that_it_has_inherited`, which fails on 0.4.0.

**Cost.** None.
