# H114: waits that only the journal had

**Found by** an independent reviewer (a model), by reading the journal. None had a row in the known issues. No fix was attempted here.

| Case | Cause | Today | Test |
| --- | --- | --- | --- |
| [A write waits 200 ms twice](writer-waits.md#open) | The wait for a slot does not count that for a silent lender's item | Open. Simulated: 422 ms. | `SuccessiveWaitTest.*` |
| [A command behind an upgrade](upgrade-check.md#left-as-it-is) | The new program inherits only the upgrade command's connection | Open, on real processes | `test_a_reload_that_is_queued_behind_an_upgrade_*` |
| [A writer waits for the index](index-growth.md#open) | A shard fills before the resize reaches it | Extrapolated, and not run: it needs 100 million items | The row links to that entry |
| [A move stalls many clients](tenant-placement.md) | Each connection needs a forwarding connection | Shorter, and open | None, since it would assert a speed |

The first two tests are marked as expected to fail. A first version of the first showed only 233 ms: its other client was a loader, which leaves a margin of slots.

## A move with many connections

Each connection repeats `mn`, all from one Python thread that shares 4 CPUs with both servers, on a busy machine. The table has the longest wait for a reply around one move, in three runs each.
It includes that thread's own round over all connections.

| Connections | e18035b3 | af27ca31, with no key exchange for forwarding |
| --- | --- | --- |
| 600 | | 0.18 to 0.20 s |
| 2,000 | 3.1 s | 0.46 to 0.49 s |
| 5,000 | | 0.95 to 1.25 s |
