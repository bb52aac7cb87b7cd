# C3: a failed training unmapped memory that was in use

**Found by** an independent tester (a model). Near its `ulimit -v`, a server logged `dictionary_training_failed` and then had a SIGSEGV.

**Cause.** Abseil's hash tables are not exception-safe. A failed growth leaves the new capacity with the old array, and the destructor
passed that size to `munmap`.

**Fix.** The training's tables are Boost's flat tables, which are exception-safe. Recording each mapping's size in the allocator would
have left the destructor walking a table of the wrong size. `MappedAllocator` is the only allocator that takes a size back, and no other
Abseil table outlives a failed allocation. Sampling, which runs on a maintenance thread, did not catch `std::bad_alloc`; a sample
set is now full when it cannot grow.

**Tests.** `TrainingMemoryTest.*`.
