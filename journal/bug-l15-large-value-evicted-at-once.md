# L15: a value of a quarter to half of the tenant was answered STORED, and missed at once

Found by an independent tester (a model), in a full tenant with one client.

**Cause.** An upload's chunks were placed by the lifetime of their class, which for unread large values is short. The cleaner
met them during the upload and could only copy them. Each such fruitless cleaning doubles its margin, until the upload itself is
due. The fix of R4 turned the false `STORED` into a refusal, and 20 of 60 sets still failed.

**Fix.** A value of more than one epoch's bytes, 1/32 of the tenant, is placed as LRU would place it, so everything older goes
first. Both of the tester's scripts then lost 0 of 60.

**Cost.** Such a value that is never read stays for a whole turnover.

**Test.** `LargeValueTest.AValueOfHalfTheTenantIsReadAfterItsSet`.
