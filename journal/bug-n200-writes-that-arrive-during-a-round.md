# n200: a closed retry that arrived during a round ran before its abandoned write

Found by one failure of W112's test under TSan on a loaded machine. That run left no trace, so either cause below may have been its own.

**How it showed.** A server is paused twice, the second time within 1 ms of resuming. Twenty pairs of connections then each send a write and close, and a retry and close.
An old value won in 61 of 618 such trials at e18035b3, and in 39 of 613 with the fix of W112.

**First cause.** A round visits its connections one after another. If a write and its retry both arrived between the visits of their connections, only the retry got that round's rank.
An open connection already left its newer requests to the next round, but a closed one did not. Now it does, on TCP. On a Unix socket this case was not tried.

**Second cause.** Three of 5,700 trials still failed. A trace showed estimates 1 to 2.5 ms before the kernel's timestamp: the virtual machine's ticks had been late by more than the two that
[the bound from `TCP_INFO`](bug-w112-rank-of-oldest-input.md) allows. That bound now applies only if the timestamp is over 10 ms later. Then none of 13,900 trials failed, on a less busy machine.

**A wrong guess.** I suspected that a worker dated its read with a time from before the pause.

**Cost.** In a pause, a write whose close follows within about 18 ms is dated by that close. So it can overwrite a retry that has closed before it.

**Tests.** `test_closed_retry_follows_a_closed_write_that_arrives_during_a_round`, which failed in two of three runs without the fix, and `InputTimesTest.*`.
