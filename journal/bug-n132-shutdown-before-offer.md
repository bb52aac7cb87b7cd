# N132: SIGTERM gave up before a new offer had arrived

Found by an independent tester (a model).

**Symptom.** With 300 or 400 servers, a lender was stopped right after the only idle server had started. In 3 of 24 stops it
exited after 2.1 s, and its borrower lost all 22,100 remote carts.

**Cause.** The wait for an offer was 2 s at any size, but gossip takes longer in a large fleet. The successful stops took up to
3.3 s.

**Fix.** The wait grows by 1 s for each doubling from 64 servers on. That is also the cost for a lender's stop when nothing is
idle.

**Test.** `ShutdownTest.ALargeFleetWaitsLongerForAnOffer`, which fails without the fix. A rerun of the tester's script with 400
servers lost nothing in 12 stops, which took 2.4 to 5.5 s. That is too few to exclude the old rate of one in eight.
