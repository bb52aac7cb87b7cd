# n81: one `set` of a busy counter got all later increments of closing clients refused

Found by a tester (a model). 32 clients each connected, sent `ma counter N0 q` and half-closed. After one `set` or `delete`, about 50,000 increments in
4.5 s were refused, and the key stayed absent.

**Cause.** A refused write's invalidation was recorded as a replacement. It so overtook the increments that were pending by then, and their refusals the next ones.

**Fix.** It is recorded as the write itself would have been, and updates do not overtake one another. The `set` still overtakes every update that is older than
itself. The tester's script then gave 29 refusals after a `set` and 31 after a `delete`, and the counter went on.

**What stays in doubt.** Closing clients whose `set` commands of one key overlap cannot be ordered, so that key misses for as long as they do.

**Test.** `AbandonedWriteTest.RefusedUpdateOvertakesASetButNoUpdate`.
