# n39: of eight closing clients' `incr` and `add`, no `add` was stored

Found by a tester (a model), in about 1% of such races. Each `add` was overtaken by another client's `incr` that had found nothing.
The fix of n6 removed that: see bug-n6-failed-command-overtakes.md.

Test: `AbandonedWriteTest.MissedIncrementOvertakesNoAdd`.
