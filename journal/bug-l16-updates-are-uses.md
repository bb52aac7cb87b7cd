# L16: counters, carts and locks in constant use were evicted

Found by an independent tester (a model). Beside cache-aside pages, 35 to 90% of `incr`, `append` and `add` commands found no
item, where memcached lost none, and the market sold the pages of a tenant that only appended.

**Cause.** Only gets and touches produced hit and miss events. The eviction policy saw a counter as a value that is
overwritten and never read, and learned to evict that class first. The miss ratio curve saw no reuse at all.

**Fix.** Every command whose result depends on the item (`is_conditional_update`) records a hit or a miss in both tables, and
counts in the curve's request rate. Three details:

- The item gets the class `kUpdated` and not a read class, so the meta flag `h` stays as in memcached.
- The miss of an update counts in the curve only if a larger cache would have had the item. Otherwise each `add` of a new
  session would be a cold miss. It is also not a recent miss, so the store that follows is not taken for a refill.
- An `add` after a get's miss does not count the miss again.

**Cost.** A `delete` with a reply counts as a use, since the release of a lock is one. The server cannot tell it from an
invalidation, so a tenant that invalidates much values its memory somewhat too highly. Not measured.

**Tests.** `UpdateUseTest.*` in `tests/cache/update_test.cpp`.
