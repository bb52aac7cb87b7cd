# B12: a lender ignored its borrower's shorter term

Found by an independent tester (a model). With terms of 1 s and 20 s, a dead borrower's pages returned after the longer one.

**Cause.** Only renewals stated a term.

**Fix.** Heartbeats state it too, in an optional field, and the lender uses the shorter. It costs 3 bytes a heartbeat.

**Test.** `LeaseTest.LenderUsesTheShorterTermOfItsBorrower`.
