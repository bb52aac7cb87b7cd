# H5: one client's pipeline stalled other tenants

Found by an independent tester (a model): 1 to 3 s with `mg k t` of a compressed value, 220 ms with `stats hotkeys`, 40 ms with compressible sets.

Cause: a turn was bounded by an estimate of its work in bytes, which missed compression, decompression and reports.

Fix: a turn also ends after 1 ms of real time, and then counts as a full one for the connection's queue. Better estimates were rejected, since the
next kind of work would be missed too. Cost: a clock reading for each request other than a plain get, and for each 16 of those.

Test: `TurnTest.EndsWithTheFirstRequestAfterItsDeadline`.
