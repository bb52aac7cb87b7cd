# n128: during a burst of connections, a write that followed another one's reply deleted the key

Found by a tester (a model). While 3,000 queued connections were accepted, A's set was answered, and B then connected, sent a `set noreply` and closed. The key was gone in 9 of 10 trials.

**Cause.** Every connection got the date of the first poll that had left any in the backlog.

**Fix.** A poll that leaves connections asks the kernel how many, and dates only those. The tester's script then lost 0 of 20.

**Test.** `InputArrivalTest.QueuedConnectionIsDatedByTheFirstPollAfterItsArrival`, which failed without the fix.
