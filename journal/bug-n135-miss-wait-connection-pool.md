# N135: `miss_wait` does not stop the stampede of a connection pool (open)

Found by an independent tester (a model).

**Symptom.** 200 threads that shared a pymemcache `PooledClient` read the database about 150 times. With one connection each they
read it once. Release 0.2.0 does the same.

**Cause.** The filler's connection returns to the pool during its database read. It never waits for itself, so every thread that
takes it misses at once.

**Fix.** None, and none was built. The server cannot tell a pool from a proxy, or from one client that reads twice. There the fill
would queue behind the waiting get, which would stall that connection for the whole `miss_wait`. `mg N` works with pools.

**Test.** `test_threads_that_share_a_pool_read_the_database_once` is expected to fail.
