# N109: after a stall, a client's split requests keep the stall's date (open)

Found by an independent tester (a model).

**Symptom.** The server paused for 30 ms during a set of 40 KB. The client then sent sets in two packets each, back to back, and
within a second a `set noreply` and a close. Another client had written that key meanwhile, and it was deleted in 10 of 35 trials.
The fix of N102 caused this.

**Cause.** For a second after a stall, each read that continues a request renews the backlog's date.

**Fix.** None. N102's fix stays, since it removed old values and this costs a miss. Ending the second when the stalled backlog
ends with a request would bring back an old value whenever a window ends there by chance.

**Test.** `InputArrivalTest.SplitRequestAfterAnAnsweredBacklogIsNoBacklog`, expected to fail.
