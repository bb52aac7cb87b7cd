# n27: a page request that was lost with its connection stalled a growing borrower

Found by an independent tester (a model): step 3 of a key rotation closed a control connection, and about 2 s of writes were evicted.

**Cause.** A request was sent once. A tenant has one open request for each lender, so it waited 1 to 3 s for the timeout, and then backed off.

**Fix.** While a request is unconfirmed, heartbeats follow after 50 ms and then at doubling intervals. The lender answers every heartbeat, so
an answer to a later one shows the loss, and the request is sent again. Repeating it in every heartbeat was rejected: a lender of the previous
release would grant each copy.

**Cost.** Up to three more heartbeats to a silent lender. If the answer was lost instead, and the lender has neither granted nor refused yet, it
serves the request twice, and the borrower returns the surplus.

**Tests.** `SlowLenderTest.LostRequestIsRetransmittedAtOnce` and `RequestWhoseAnswerIsLostIsGrantedOnce`.
