# L112: the new `drain` could not drain a server of 0.3.0

Found by an independent tester (a model). Step 3 of the upgrade from 0.3.0 failed with HTTP 400 on every server, and the restart then cost a borrower 38% of its items.

**Cause.** The command omits `notice` for a drain without a deadline, and 0.3.0 requires it.

**Fix.** For a server that reports a release before 0.4.0, it sends 10 minutes. The drain still ends with its last page. One minute, the old default, moves only 7 GB on a link of 1 Gbit/s.
With the real program of 0.3.0, the borrower then lost 0 of 28,835 items. It costs nothing.

**Test.** `test_drain_gives_a_notice_only_to_a_release_that_requires_one`.
