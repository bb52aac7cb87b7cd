# N60: `drain` counted empty pages that no tenant sells

Found by an independent tester (a model).

**Symptom.** A drain started without `--force` beside a server with eight nearly full tenants, and its borrower lost up to 3,032
of 31,457 carts.

**Cause.** The forecast counted every empty page above a floor. Each tenant keeps a few for its own fill, and a reservation keeps
its pages.

**Fix.** `/v1/status` has each tenant's `idle_pages`, as the market counts them, and the forecast uses those.

**Test.** `FleetCapacityTest.DrainDoesNotCountEmptyPagesThatTheirTenantKeeps`. The tester's drain is now refused.

With the former count of empty pages put back, the test fails.
