# B108: the dashboard misreported faults

**Found by** an independent tester (a model), in a real browser.

| How it showed | Cause | Fix | Test |
| --- | --- | --- | --- |
| With two pages on a paused lender's tenant, five pages said that their own server does not answer | `FleetProxy` ran all calls in turn, and each to that lender took its timeout of 1.5 s | Forwarded calls run concurrently on an event loop, with a limit of their own | `test_pages_on_a_paused_server_*`, `test_calls_to_a_silent_server_*` |
| After a tap, the rows never sorted again | `:hover` stays on a touch screen | Pointer events, which end when the finger leaves | `test_rows_are_sorted_again_after_a_tap` |
| "The fleet lacks its 0 and its tenants: .", and no hit ratio | Any absent server counted | Only one with tenants does | `test_a_stopped_server_without_tenants_*` |
| "No trades" for a dead server | No rows and no answer were one case | "Unknown until the server answers" | `test_a_dead_server_leaves_*` |

All of these tests fail at e18035b3. A second blocking thread alone would have left one silent server delaying the charts of all others.

**Cost.** One more thread once a page charts another server's tenant, and up to 64 descriptors for other servers instead of 32.
