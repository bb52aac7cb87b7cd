# L11: a misspelled name emptied a tenant

**Found by** an independent tester (a model). The reload removed the tenant, added an empty one on its port, and exited with 0.

**Cause.** A tenant is identified by its name, and nothing told a rename from a removal and an addition.

**Fix.** A new name on the port of a removed tenant that has items is rejected, also by SIGHUP and by a dry run, unless
`memtide reload --force` asks for it. A plain removal is explicit in the file, and needs no option.

**Cost.** Scripts that rename tenants need `--force`.

**Test.** `test_renaming_a_tenant_that_has_items_needs_force`.
