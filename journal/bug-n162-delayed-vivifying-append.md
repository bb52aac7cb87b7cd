# n162: a vivifying append that the network delayed restored a deleted key

Found by a developer (a model), from a lead. A client sent `ms k 3 MA N0` on a used connection, lost its packets for 1.2 s, closed, and deleted the key on another connection. The retransmission created the key again, in 20 of 20 trials.

**Cause.** Only `set`, `add` and `replace` were dated by their connection's previous request.

**Fix.** An `ms MA N` or `ms MP N` that asks for a reply is dated so too. If it is overtaken only by that date, it runs without `N`. The same trials gave 0 of 20.

**Not changed.** A delayed `append` or `incr` applies to the newer value: `newold` and 6 after `new` and 5, in 20 of 20 trials each. That brings back no older value, and an unanswered update may take effect.
Invalidating would delete the counter of each client that closes without a reply, whenever another has set it since the previous request.

**Cost.** A client that sends such a command and half-closes a used connection gets `NS` for an absent key in the cases of n134 and n142.

**Test.** `AbandonedWriteTest.DelayedConcatenationCreatesNoOvertakenItem`, which failed without the fix.
