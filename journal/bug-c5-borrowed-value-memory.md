# C5: gets of large borrowed values exceeded the memory budget

**Found by** an independent tester (a model). Eight gets of 48 MiB took 385 MiB against a budget of 219, and aborted under the documented limit.

**Cause.** A get reads a whole borrowed value before its reply begins, so that a lender's failure is a miss. Each worker admitted one such
value of any size for each queue.

**Fix.** Values above 1 MiB also take from a budget of half of `max_buffered` that all workers share, in order; a larger one is read alone.
The memory check counts at least one `max_value_size` for a tenant that may borrow. Replying before the value is complete would need less
memory, but would turn a lender's failure into a closed connection. The same gets now peak at 208 MiB.

Without `ulimit -v` they still peaked at 449 MiB, since each worker then has an arena of malloc, which kept the freed chunks. A
connection that gives up 4 MiB or more now calls `malloc_trim`, before the next worker may read.

**Cost.** Gets of very large borrowed values wait for one another, unless `max_buffered` is raised.

**Tests.** `LargeReadBudgetTest.*`, `test_gets_of_large_borrowed_values_stay_within_the_budget`,
 `ConfigTest.BuffersKeepTheSizeOfOneBorrowedValue`.
