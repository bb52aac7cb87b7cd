# n121: a half-closing loader lost the rest of its stream, although nobody else wrote its keys

Found by a developer (a model), while testing n120's fix. Twelve loaders each sent 100,000 sets of keys of their own, and half-closed. For 6 of 612 loaders,
364 to 5,137 sets got `NOT_STORED`.
A tester (a model) found it too, with `noreply` batches of 45 KB: 39 of 841 connections lost keys. That script then gave 0 of 2,185.

**Cause.** Bytes that follow a backlog inherit its date if they may have arrived before its end, however late they are read. The monitor stopped counting that date as
pending once the end had passed, also when such bytes were waiting. The history then dropped newer entries, and a dropped entry overtakes every write that is as old.

**Fix.** Both use `MonitoredSocket::get_empty_time`. The same load then had no refusal for 1,164 loaders.

**Test.** `InputArrivalTest.DateThatUnreadBytesInheritStaysPending`, which failed without the fix.
