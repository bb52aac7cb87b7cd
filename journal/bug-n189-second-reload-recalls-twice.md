# N189: a tenant that a second reload adds recalls its pages twice (open)

Found by an independent tester (a model), as a regression of the fix of N160, by the code and the trades. A reload shrank a lender from 320 to 160 MiB.
Within 1 s, a second one added a tenant with a floor of 160 MiB, which filled at once. With 84 MiB idle elsewhere, the borrower lost about 16,600 of 75,000 items.
It lost about 9,100 on fc801fe, without the fill, or with both changes in one reload. With ample idle memory it lost none.

**Cause.** The first reload gives the long notice of 1.8 terms. The second does not lower `get_required_page_count`, so `apply_settings` keeps that notice.
The new tenant stays below its floor for 8 s, and recalls further pages beside those under notice. The notice then still runs out in full.

**No fix was tried.** It was found too late to test one. The tester suggests also canceling the reload's notices when a reload makes the required pages
exceed the surplus. The fix of N160 stays, since that bug lost up to 79% of the items.

**Workaround.** Make both changes in one reload.

**Test.** `SecondReloadTest.AddedTenantCostsTheBorrowerNoMoreThanInOneReload` is expected to fail. For a new floor of 24 pages, its borrower evicts 45 pages
after two reloads, and 33 after one. So in that simulation a single reload also costs more than the floor, which was not investigated.
