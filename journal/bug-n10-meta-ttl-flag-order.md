# n10: `t` between `N` and `T` reported the later flag's TTL on a miss

Found by a tester (a model): `mg a N9000 t T1000` answered `t1000`, and memcached `t9000`.

Cause: the encoder took the created item's final expiry at the first of the two flags. Fix: it takes each flag's own argument.

Test: the last case of the flag order test in `meta_protocol_test.cpp`.
