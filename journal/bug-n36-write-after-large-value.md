# n36: a write that followed a 40 KB value by 3 ms, and a close, deleted its key

Found by a tester (a model): 199 of 200 trials, when another client had written the key in between. A regression of the new order of abandoned writes.

Cause: any burst of 32 KiB gave its date to the next 20 ms of input, a guess that had to cover every network.

Fix: that time is 8 of the connection's shortest round trips, from 1 to 20 ms. A floor of 0.1 ms was tried first, and raised for senders that
pace. Within that time the doubt is real, and the key misses. The tester's script now loses 0 of 200.

Test: `EndpointTest.BacklogDatesNoWriteThatFollowsItLater`. It waits for the longest delay, since a test must not depend on a tight time, and so
guards only the end of the date, not its new length.
