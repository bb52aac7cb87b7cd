# N185: under `max_bandwidth`, an owner's fill costs its neighbor items (open)

Found by an independent tester (a model). It is a regression of N158's fix.

**Symptom.** An owner of 128 MiB with a reservation of 200 MiB stored 110 MiB at 40 MB/s, under a limit of 10 MB/s, beside an idle server.
The neighbor that held its pages lost about 30% of its items. Before N158's fix the fill took twice as long, the neighbor lost nothing, and the
owner lost up to 0.1%.

**Cause.** One write that waits 150 ms for an upload makes the owner count no empty remote page as space for a second. It takes its pages
without notice at the writers' full rate, which the neighbor's uploads cannot match.

**Failed attempt.** Reporting slow uploads for 30 ms instead of a second, so that only a late write takes pages. With one writer, the neighbor
lost 2.5% to 6.2% instead of 27% (three runs each). With 16 writers it lost 45% instead of 28% (one run each). The owner lost nothing in the
scripts of N156 and N158, but up to ten writes in a fill came within 50 ms of an eviction, instead of about one.

**Why the fix of N158 stays.** Without it, an owner loses up to 65% of the items that fit its size, and those rank before borrowed ones.

**Test.** `test_neighbor_keeps_its_items_while_a_throttled_owner_fills_a_reservation`, expected to fail. It passes with the programs from
before N158's fix.

In 0.4.0 one loader waits for the link, and its neighbor lost nothing in 15 of 15 runs. It still lost 37% to an owner that gets each key before it sets it, and 15% to 14 loaders (one run each).
So the test now gets each key first, and fails in 8 of 8 runs.
