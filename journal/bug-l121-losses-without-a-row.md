# L121: losses that only the journal had

**Found by** an independent reviewer (a model), by reading the journal. None had a row in the known issues.
Each was checked at af27ca31. No fix was attempted: most follow from rules that [bound a writer's wait](writer-waits.md).

| Case | Cause | Today | Test |
| --- | --- | --- | --- |
| [A load on short connections](check-of-the-core.md) | A connection becomes a loader only after a segment | Open. Simulated, with three sets on each connection: 55% lost. | `ALoadOnShortConnectionsLosesNothing` |
| [Carts beside a pausing lender](check-of-the-core.md) | Writes other than a loader's share one allowance of 200 ms | Open. On real processes, a tenant of 16 MiB with pauses of 150 ms in every 850 lost 4.8% to 4.9% of its 10 KB carts at 70 MB/s (three runs). | `CartsBelowTheRateOfAPausingLinkLoseNothing` |
| [Tiny items](item-retention-check.md#losses-that-follow-from-the-design) | The index and the directories must fit the local pages | Open. Simulated, with values of 20 B: 44% lost beside free leased pages. | `TinyItemTest.*` |
| [Fast writes that fit only compressed](item-retention-check.md#losses-that-follow-from-the-design) | Only a loader waits for compression | Open. Simulated: 14% lost, and none for a loader. | `FastWritesThatFitOnlyCompressedAreKept` |
| [A crash around a move's commit](tenant-move.md) | The source gives its items up before the destination serves them | Open. Simulated: a crash of the destination empties the tenant at 8 steps. One of the source costs what any crash of a home does. | `ACrashOfTheDestinationNeverEmptiesTheTenant` |
| [A release under write overload](depth-run.md#compression-starved-a-recall) | Maintenance is saturated | Not repeated: it needs gigabytes, and a saturated thread. | The row links to that run |
| [176 items at a lender](main-job-1000.md#what-stands-in-the-way) | Unknown | Not repeated: it was seen once, on 500 machines. | Likewise |
| A shedding tenant leaves new pages unused | It counted as overflowing while it grew | Gone since e0b96c47 | `FillsItsNewPagesDespiteASuspensionOfDemotion` passes |

The first five tests are marked as expected to fail. Their percentages were taken shortly before af27ca31, and they fail there too.

**Wrong guess.** The pausing lender cost nothing at 30 MB/s, shortly before af27ca31 or at e18035b3, nor in a first simulation at 3 sets a millisecond. Only faster writes showed it.
