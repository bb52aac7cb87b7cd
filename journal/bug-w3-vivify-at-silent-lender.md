# W3: `mg N` answered a bare `EN` while the lender was silent

Found by an independent tester (a model): Dalli's `fetch_with_lock` returned nil without running its block.

**Cause.** `mg N` counted as a retrieval, whose read can be shed and which then misses without writing.

**Fix.** Its read is required. After the wait it invalidates the key and creates the item, as on any miss.

**Test.** `LenderOutageTest.VivifyingGetElectsOneClient`.
