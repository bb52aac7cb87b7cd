# L7: an append whose first part had been demoted failed, and destroyed its item

Found by an independent tester (a model), with appends of 40 to 250 KB in a borrowing tenant and no slow client.

**Cause.** An append copies its uploaded operand into the new value, and could read the operand only from local memory.

**Fix.** `examine_copy` asks for the operand's remote chunks like any other required read. If their lender has lost them, the
reply is that for a lost item, and no error.

**Cost.** While the old value is copied from a lender, each round also reads the operand's first part again.

**Test.** `LargeValueTest.AnUploadThatHasBeenDemotedIsAppendedOrPrepended`.
