# L35: one start under a wrong name destroyed the state and usage files

Found by an independent tester (a model).

**Symptom.** The wrong start renamed both files to `.rejected` and wrote its own. The next start, under the right name, renamed
those over the only copies.

**Cause.** The name of a rejected file was fixed.

**Fix.** A rejected file takes the first free name of `.rejected`, `.rejected.2` and so on. The log names it, and the manual says
how to restore it.

**Test.** `StateFileTest.RejectedFileDoesNotReplaceAnEarlierOne`
