# Reads during the handshake of a key change

Under AddressSanitizer, `test_rolling_maintenance.py` kept 86.8% of the hits during a key rotation, against a limit of 90%. No item was lost.
A new primary key made each idle page connection close and reconnect, and the reads that arrived meanwhile waited for the handshake.
On a busy machine that took longer than `read_timeout`, so the lenders became suspect and their items missed.

Item reads now use the old socket until the new one is ready. Keeping the old socket is not enough, because a lender can remove the old key
before the handshake ends. Its reset then repeats the unanswered reads on the new socket. Page transfers still reconnect first:
a pause costs them nothing, and a write is harder to repeat.

Measured on real processes under AddressSanitizer, with the test's fleet and load, in intervals of 1.8 s. The machine's load differed between the runs.

| Intervals in which a lender became suspect | With a rotation | Without |
| --- | --- | --- |
| Before | 9 of 10 | 1 of 10 |
| After | 0 of 10 | 0 of 10 |

Not counting such misses in the test would have hidden the fault.
