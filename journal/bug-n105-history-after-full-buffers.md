# n105: the write history and the buffers still exceed the memory budget together (open)

Found by a tester (a model), as a case that n63's fix does not cover. 70 clients stalled within lines of 900 KB, and then 2.6 million keys were written while
a request was pending. A server whose budget is 153 MiB peaked at 155 to 164 MiB, and at 169 to 184 MiB in the test, where the two alternate. Lookaheads can add to a full history too (n101).

**Cause, from reading.** The history grows regardless of the buffers, and stalled clients are closed only afterwards. Freed tables and buffers probably stay resident.

One experiment: with malloc's mmap threshold at 32 KiB, which returns freed tables and buffers, the peaks fell from 174 to 158 MiB (lines, then history) and from 166 to 133 MiB (alternating).
So both causes are real, and freeing alone is not enough. No fix was built, for lack of time. A smaller history would lose writes (n37), and a shorter lookahead would admit old values.

**Test, expected to fail.** `test_write_history_after_stalled_lines_stays_within_the_budget`.
