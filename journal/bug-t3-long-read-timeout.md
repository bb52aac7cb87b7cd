# T3: some tests did not cover the default `read_timeout`

Found by an independent reader (a model). The tests of real clients, capacity and sealing set `read_timeout = "10s"`.

Cause: they assert that every borrowed item is a hit. With the default, a lender that is short of CPU time may legally turn a get into a miss.

Fix: the sealing test never needed every hit, and now uses the default. `test_default_read_timeout.py` fills 80% of a mostly remote tenant with pymemcache
and with binary pylibmc, pauses the lender, and requires what holds at any speed: no error, all items present at once, one hit of each with the right value,
and no removal but evictions. It passed under ThreadSanitizer on two CPUs that it shared with two other fleets.

The tests of php-memcached, Dalli, twemproxy and `memccapable` need every first get to hit. They now run with both 10 s and the default. With the default, a failure
is skipped if the server has counted a suspicion, an overdue read or a shed read: that happened in 1 of 30 runs with five tests on two CPUs. The fills to 95% also run with
the default, except under sanitizers.
