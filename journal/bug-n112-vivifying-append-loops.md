# n112: `ms MA N` could loop for a lender's whole outage

Found by an independent tester (a model). One of two lenders was paused for 3 s. About 25 of 9,000 `ms` commands with `MA` or `MP` and `N` waited until it
returned, and both workers were busy meanwhile. Plain `append` was not affected.

**Cause.** A concatenation examines only the chunk that its copy needs next. When that chunk was unavailable, the command started a copy of its operand
alone, which discarded the first copy. The next attempt therefore examined the first chunk, found the item, and started the first copy again.
A fenced or damaged chunk behind a readable one led to the same loop.

**Fix.** An attempt that has found the value unreadable and cannot finish removes the item, under the same lock. The tester's scripts show no slow command
in 13,450 (pause) and 18,519 (cut).

The other restarts of a command were read for the same mistake. Their lookups do not depend on the copy, and their reads are limited to 32 rounds.

**Cost.** None: the command was about to replace that item.

**Tests.** `RemoteTierTest.AVivifyingConcatenationReplacesAValue*`, which fails without the fix, and `test_vivifying_append.py`.
