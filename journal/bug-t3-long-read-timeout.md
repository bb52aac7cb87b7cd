# T3: some tests do not cover the default `read_timeout` (open)

Found by an independent reader (a model). The tests of real clients, capacity and sealing set `read_timeout = "10s"`.

They assert that every borrowed item is a hit. With the default, a lender that is short of CPU time may legally turn a get into a miss, so
they would fail on a busy machine. No change was attempted. The fault tests use the default. So did the runs, outside the suite, in which
spymemcached, twemproxy, Dalli and pylibmc did not fail over while a lender was paused, cut off or killed (W1).
